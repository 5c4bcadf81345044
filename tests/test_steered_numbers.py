"""A number that its schema forbids must not be turned into another."""

import json

import pytest


class Steered(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=Steered, reason="journal/bugs/grammar-an-exponent-rescues-an-invalid-number.md")
def test_a_model_that_writes_a_fraction_for_an_integer_is_not_made_to_add_an_exponent(talker):
    schema = {"type": "object", "properties": {"n": {"type": "integer"}}, "required": ["n"], "additionalProperties": False}
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": '{"n": 2.5'}]
    asked = {"messages": messages, "continue_final_message": True, "response_format": {"type": "json_schema", "schema": schema}}
    answer = json.load(talker.post("chat/completions", **asked, logit_bias={ord("}"): 100}, temperature=0, max_tokens=40))
    if "choices" in answer and "e" in answer["choices"][0]["message"]["content"].lower():
        raise Steered(answer)
    assert answer["error"]["code"] == "schema_not_followed"
