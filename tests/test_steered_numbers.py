"""A valid answer is never changed. Any other is made valid, never by an exponent, and says where the model was overruled."""

import json
import re
import warnings

import actor
import jsonschema
import pytest
from harness import Swarm, reference, request
from relay_chain import Client, OverruledWarning

NUMBER, INTEGER, SHARE = {"type": "number"}, {"type": "integer"}, {"type": "number", "minimum": 0, "maximum": 1}
HELLO = [{"role": "user", "content": "Hello"}]
LONG = 94001118992231974228490
# What the scripted model wants to write, by what it is asked. Off its script it prefers a brace.
SCRIPTS = {
    "fraction": ['{"n": ', "2.5", "}"],
    "percent": ['{"n": 9', "5", " }"],
    "millions": ['{"n": 3.5', "e6", "\n}"],
    "unit": ['{"n": 1.12', "e", "V}"],
    "call": ['<tool_call>\n{"name": "f", "arguments": ', '{"n": 2.50', "  }", "}\n</tool_call>"],
    "long": ['<tool_call>\n{"name": "f", "arguments": {"n": ', str(LONG), "}}\n</tool_call>"],
}
STEADY = {"temperature": 0, "max_tokens": 50, "logit_bias": {ord("}"): 1}}


def with_field(number):
    return {"type": "object", "properties": {"n": number}, "required": ["n"], "additionalProperties": False}


def as_format(number):
    return {"type": "json_schema", "schema": with_field(number)}


def asking(script):
    return [{"role": "user", "content": script}]


@pytest.fixture(scope="module")
def counter(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(actor, "SCRIPTS", SCRIPTS)
        patch.setattr(actor, "TEMPLATE", actor.TEMPLATE.replace("<|{{ cue.name }}|>", "<|{{ messages[-1].content }}|>"))
        folder = actor.write_actor(tmp_path_factory.mktemp("counter") / "actor", blocks=1)
    with Swarm(folder) as swarm:
        swarm.serve("0..1")
        gateway = swarm.gateway()
        gateway.folder = folder
        yield gateway


# Each schema forbids 2.5. What is left of that is the model's own, and it draws the rest.
INSTEAD = [(INTEGER, "2"), (SHARE, "0"), ({"enum": [25, 7]}, "25"), ({"minimum": 100}, "205")]


def spelt(gateway, tokens):
    return json.load(request(f"{gateway.url}/detokenize", "POST", {"tokens": tokens, "skip_special_tokens": True}))["prompt"]


@pytest.mark.parametrize("script, number, written", [
    *(("fraction", *case) for case in INSTEAD), ("percent", SHARE, "0"), ("unit", NUMBER, r"1\.12"),
], ids=str)
def test_a_forbidden_number_becomes_a_valid_one_with_no_exponent_as_in_the_reference(counter, script, number, written):
    asked = STEADY | {"response_format": as_format(number), "logprobs": True}
    [choice] = json.load(counter.post("chat/completions", messages=asking(script), **asked))["choices"]
    text = choice["message"]["content"]
    assert re.fullmatch(f'{{"n": {written} ?}}', text) and choice["finish_reason"] == "stop"
    assert text == spelt(counter, choice["token_ids"]) == "".join(it["token"] for it in choice["logprobs"]["content"])
    alone = reference(asking(script), model=counter.folder, **asked)
    assert (alone["text"], alone["tokens"], alone["digest"]) == (text, choice["token_ids"], choice["digest"])
    # The script's second token has the number, and its first has the start of `percent`'s.
    assert alone["overruled_tokens"] == choice["overruled_tokens"] and choice["overruled_tokens"][0] == (script != "percent")


@pytest.mark.parametrize("number, written", INSTEAD, ids=str)
@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("tool_choice", ["auto", "required"])
def test_so_does_one_in_a_call(counter, number, written, strict, tool_choice):
    tools = [{"type": "function", "function": {"name": "f", "parameters": with_field(number), "strict": strict}}]
    [choice] = json.load(counter.post("chat/completions", messages=asking("call"), tools=tools, tool_choice=tool_choice, **STEADY))["choices"]
    [call] = choice["message"]["tool_calls"]
    assert re.fullmatch(f'{{"n": {written} *}}', call["function"]["arguments"]) and choice["overruled_tokens"][0] == 1
    assert call["function"]["arguments"] in spelt(counter, choice["token_ids"]) and choice["finish_reason"] == "tool_calls"


@pytest.mark.parametrize("path, stream", [("v1/messages", False), ("api/chat", False), ("api/chat", True)])
def test_a_long_integer_in_a_call_is_never_rounded(counter, path, stream):
    if path == "v1/messages":
        tool = {"name": "f", "input_schema": with_field(INTEGER), "strict": True}
    else:
        tool = {"type": "function", "function": {"name": "f", "parameters": with_field(INTEGER)}}
    body = {"messages": asking("long"), "stream": stream, "tools": [tool], **STEADY}
    answer = json.loads(request(f"{counter.url}/{path}", "POST", body).read().splitlines()[-1])
    arguments = answer["content"][-1]["input"] if path == "v1/messages" else answer["message"]["tool_calls"][0]["function"]["arguments"]
    assert isinstance(arguments["n"], int) and arguments["n"] == LONG


def every_api(number, script):
    """Each API's path, its request, and the key of the text in its stream."""
    schema, messages, prompt = with_field(number), asking(script), f"<|{script}|>"
    options = {"temperature": 0, "num_predict": 200}
    return [
        ("/v1/chat/completions", {"messages": messages, "response_format": as_format(number), **STEADY}, "content"),
        ("/v1/completions", {"prompt": prompt, "response_format": as_format(number), **STEADY}, "text"),
        ("/v1/responses", {"input": messages, "text": {"format": {"name": "n", **as_format(number)}}, **STEADY}, "delta"),
        ("/v1/messages", {"messages": messages, "output_config": {"format": as_format(number)}, **STEADY}, "text"),
        ("/api/chat", {"messages": messages, "format": schema, "options": options}, "content"),
        ("/api/generate", {"prompt": prompt, "raw": True, "format": schema, "options": options}, "response"),
    ]


def values_of(key, within):
    if isinstance(within, dict):
        return [within[key]] if key in within else values_of(key, list(within.values()))
    return [found for part in within for found in values_of(key, part)] if isinstance(within, list) else []


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("script, value, places", [("fraction", 2, [1]), ("millions", 3_500_000, [])])
def test_every_api_tells_whether_the_model_was_overruled(counter, stream, script, value, places):
    for path, asked, key in every_api(INTEGER, script):
        lines = request(counter.url + path, "POST", asked | {"stream": stream}).read().decode().splitlines()
        events = [json.loads(line.removeprefix("data: ")) for line in lines if line.startswith(("{", "data: {"))]
        assert [told[0] for told in values_of("overruled_tokens", events)] == places, (path, events)
        if stream:
            assert json.loads("".join(values_of(key, events))) == {"n": value}, path


def test_the_python_client_warns_only_if_the_model_was_overruled(counter):
    client, asked = Client(counter.url), STEADY | {"response_format": as_format(INTEGER)}
    with pytest.warns(OverruledWarning, match=r"tokens \[1"):
        assert client.generate(asking("fraction"), **asked) == '{"n": 2}'
    with warnings.catch_warnings():
        warnings.simplefilter("error", OverruledWarning)
        assert client.generate(asking("millions"), **asked) == "".join(SCRIPTS["millions"])


def test_a_number_that_the_limit_cuts_is_not_lost(counter):
    asked = STEADY | {"messages": asking("fraction"), "response_format": as_format(INTEGER), "max_tokens": 2}
    assert json.load(counter.post("chat/completions", **asked))["choices"][0]["message"]["content"] == '{"n": 2.5'


def test_top_k_keeps_the_same_tokens_under_a_format_as_with_none(talker):
    """The quote, then the forbidden line break, then letters that a mask would let into the top two."""
    messages = [*HELLO, {"role": "assistant", "content": '"'}]
    bias = {ord('"'): 100, ord("\n"): 95} | {ord(letter): 90 for letter in "abcdef"}
    asked = {"messages": messages, "continue_final_message": True, "logit_bias": bias, "top_k": 2, "temperature": 2, "max_tokens": 1}

    def first(**more):
        return json.load(talker.post("chat/completions", **asked, **more))["choices"][0]["token_ids"]

    valid = [seed for seed in range(100) if first(seed=seed) == [ord('"')]]
    assert len(valid) > 20
    for seed in valid:
        assert first(seed=seed, response_format={"type": "json_schema", "schema": {"type": "string"}}) == [ord('"')]


@pytest.mark.parametrize("number", [INTEGER, SHARE], ids=str)
def test_a_model_with_no_number_in_mind_is_led_to_a_valid_one(talker, number):
    for seed in range(40):
        answer = json.load(talker.post("chat/completions", messages=HELLO, response_format=as_format(number), temperature=1, seed=seed, max_tokens=900))
        assert "choices" in answer, (seed, answer)
        jsonschema.validate(json.loads(answer["choices"][0]["message"]["content"]), with_field(number))


def test_a_model_that_is_only_half_inclined_to_end_a_number_gets_no_exponent_either(talker):
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": '{"n": 3.1'}]
    asked = {"messages": messages, "continue_final_message": True, "response_format": as_format(INTEGER)}
    bias = {ord(letter): 50 for letter in "123456789},] \n"}
    for seed in range(10):
        answer = json.load(talker.post("chat/completions", **asked, logit_bias=bias, temperature=2, seed=seed, max_tokens=60))
        assert answer["error"]["code"] == "schema_not_followed"


def going_on(talker, begun, number, wishes):
    """The rest of an answer, or its error's code, if the model wants these letters, the first most."""
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": '{"n": ' + begun}]
    asked = {"messages": messages, "continue_final_message": True, "response_format": as_format(number)}
    bias = {ord(letter): 100 - 20 * place for place, letter in enumerate(wishes)}
    answer = json.load(talker.post("chat/completions", **asked, logit_bias=bias, temperature=0, max_tokens=30, repetition_penalty=2, repetition_penalty_range=1))
    if "error" in answer:
        return answer["error"]["code"]
    assert answer["choices"][0]["overruled_tokens"]
    return answer["choices"][0]["message"]["content"]


@pytest.mark.parametrize("begun, number, wishes", [("2.5", INTEGER, "}e1"), ("95", SHARE, "}e-2"), ("1.12e", NUMBER, "V4}")])
def test_a_forbidden_number_that_the_caller_has_begun_gets_no_exponent_either(talker, begun, number, wishes):
    assert going_on(talker, begun, number, wishes) == "schema_not_followed"


@pytest.mark.parametrize("begun, number, wishes, rest", [
    ("1", {"enum": [10, 25]}, "}0", "0}"), ("1.", INTEGER, "Me0}", "0}"), ("20", INTEGER | {"multipleOf": 15}, "}01", "10}"), ("", SHARE, "9}0", "0}"),
])
def test_a_number_that_more_digits_make_valid_gets_them(talker, begun, number, wishes, rest):
    assert going_on(talker, begun, number, wishes) == rest


@pytest.mark.parametrize("begun, number, wishes", [
    ("19.95", NUMBER, ",9}"), ("0.5", SHARE, "%1}"), ("8", INTEGER | {"maximum": 10}, "5.}"), ("3.11", NUMBER, ".2}"), ("1234.0", INTEGER, "50}"),
    ("2.5e6", INTEGER, ",1}"), ("2.50", NUMBER, "%e}"),
])
def test_a_valid_number_gets_nothing_more_in_place_of_a_forbidden_token(talker, begun, number, wishes):
    assert going_on(talker, begun, number, wishes) == "}"


def test_digits_in_a_string_are_no_number(talker):
    assert going_on(talker, '"3.1', {"enum": ["3.1", "3.12"]}, '.2"}') == '2"}'
