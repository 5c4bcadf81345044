"""A number that its schema forbids must not be turned into another."""

import json

import actor
import jsonschema
import openai
import pytest
from harness import Swarm

INTEGER, SHARE = {"type": "integer"}, {"type": "number", "minimum": 0, "maximum": 1}
ASKED = {"model": "actor", "messages": [{"role": "user", "content": "Hello"}], "temperature": 0, "max_tokens": 50}


def with_field(number):
    return {"type": "object", "properties": {"n": number}, "required": ["n"], "additionalProperties": False}


@pytest.fixture(scope="module")
def counter(tmp_path_factory):
    """It wants to write 2.5, as an answer or in a call. Asked about lanternfish, it wants 3.5e6, with the exponent as a token of its own."""
    with pytest.MonkeyPatch.context() as patch:
        opening, _, closing = actor.SCRIPTS["read_secret"]
        scripts = {"greet": ['{"n": ', "2.5", "}"], "read_secret": [opening, '{"n": 2.5', " }", closing], "essay": ['{"n": 3.5', "e6", "\n}"]}
        patch.setattr(actor, "SCRIPTS", scripts)
        folder = actor.write_actor(tmp_path_factory.mktemp("counter") / "actor", blocks=1)
    with Swarm(folder) as swarm:
        swarm.serve("0..1")
        yield swarm.gateway()


def test_a_model_that_writes_a_fraction_for_an_integer_is_not_made_to_add_an_exponent(talker):
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": '{"n": 2.5'}]
    asked = {"messages": messages, "continue_final_message": True, "response_format": {"type": "json_schema", "schema": with_field(INTEGER)}}
    answer = json.load(talker.post("chat/completions", **asked, logit_bias={ord("}"): 100}, temperature=0, max_tokens=40))
    assert answer["error"]["code"] == "schema_not_followed"


@pytest.mark.parametrize("number", [INTEGER, SHARE, {"minimum": 100}, {"enum": [25, 7]}], ids=str)
@pytest.mark.parametrize("strict", [None, False, True])
def test_a_forbidden_number_is_named_in_an_error(counter, number, strict):
    asked = {"response_format": {"type": "json_schema", "schema": with_field(number)}}
    if strict is not None:
        asked = {"tools": [{"type": "function", "function": {"name": "read_secret", "parameters": with_field(number), "strict": strict}}]}
    with pytest.raises(openai.BadRequestError, match=r"the number 2\.5,") as failure:
        counter.openai.chat.completions.create(**asked, **ASKED)
    assert failure.value.code == "schema_not_followed"


def test_an_exponent_that_the_model_wants_is_written(counter):
    asked = ASKED | {"messages": [{"role": "user", "content": "lanternfish"}], "response_format": {"type": "json_schema", "schema": with_field(INTEGER)}}
    assert json.loads(counter.openai.chat.completions.create(**asked).choices[0].message.content) == {"n": 3_500_000}


@pytest.mark.parametrize("number", [INTEGER, SHARE], ids=str)
def test_a_model_with_no_number_in_mind_is_led_to_a_valid_one(talker, number):
    form = {"type": "json_schema", "schema": with_field(number)}
    for seed in range(40):
        answer = json.load(talker.post("chat/completions", messages=ASKED["messages"], response_format=form, temperature=1, seed=seed, max_tokens=900))
        assert "choices" in answer, (seed, answer)
        jsonschema.validate(json.loads(answer["choices"][0]["message"]["content"]), form["schema"])


def test_a_number_that_more_digits_make_valid_gets_them(talker):
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": '{"n": 1'}]
    asked = {"messages": messages, "continue_final_message": True, "response_format": {"type": "json_schema", "schema": with_field({"enum": [10, 25]})}}
    answer = json.load(talker.post("chat/completions", **asked, logit_bias={ord("}"): 100, ord("0"): 99}, temperature=0, max_tokens=40))
    assert answer["choices"][0]["message"]["content"] == "0}"


def test_a_model_that_is_only_half_inclined_to_end_a_number_gets_no_exponent_either(talker):
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": '{"n": 3.1'}]
    asked = {"messages": messages, "continue_final_message": True, "response_format": {"type": "json_schema", "schema": with_field(INTEGER)}}
    bias = {ord(letter): 50 for letter in "123456789},] \n"}
    for seed in range(10):
        answer = json.load(talker.post("chat/completions", **asked, logit_bias=bias, temperature=2, seed=seed, max_tokens=60))
        assert answer["error"]["code"] == "schema_not_followed"


def going_on(talker, begun, number, wishes):
    """The rest of an answer, or its error's code, if the model wants these letters, the first most."""
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": '{"n": ' + begun}]
    asked = {"messages": messages, "continue_final_message": True, "response_format": {"type": "json_schema", "schema": with_field(number)}}
    bias = {ord(letter): 100 - 20 * place for place, letter in enumerate(wishes)}
    answer = json.load(talker.post("chat/completions", **asked, logit_bias=bias, temperature=0, max_tokens=30, repetition_penalty=2, repetition_penalty_range=1))
    return answer["error"]["code"] if "error" in answer else answer["choices"][0]["message"]["content"]


@pytest.mark.parametrize("begun, number, wishes", [("3.11", {"type": "number"}, ".2}"), ("1.", INTEGER, "5Me}"), ("20", INTEGER | {"multipleOf": 15}, "}0")])
def test_a_second_point_or_a_unit_or_an_end_is_not_replaced_by_digits_without_limit(talker, begun, number, wishes):
    assert going_on(talker, begun, number, wishes) == "schema_not_followed"


def test_a_fraction_that_can_only_be_zeros_gets_one(talker):
    assert going_on(talker, "1234.0", INTEGER, "50}") == "}"


@pytest.mark.parametrize("begun, number, wishes", [("19.95", {"type": "number"}, ",9}"), ("0.5", SHARE, "%1}"), ("8", INTEGER | {"maximum": 10}, "5.}")])
def test_a_valid_number_gets_no_decimals_in_place_of_a_forbidden_token(talker, begun, number, wishes):
    assert going_on(talker, begun, number, wishes) == "}"


def test_digits_in_a_string_are_no_number(talker):
    assert going_on(talker, '"3.1', {"enum": ["3.1", "3.12"]}, '.2"}') == '2"}'


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/grammar-a-number-out-of-bounds-fails.md")
def test_a_model_that_was_not_told_the_bounds_is_led_within_them(talker):
    assert going_on(talker, "", SHARE, "9}0") != "schema_not_followed"
