"""What a request forbids stays forbidden, and what it has begun is continued."""

import json
import re

import jsonschema
import openai
import pytest

HELLO = {"role": "user", "content": "Hello"}
ROOM = {"type": "object", "properties": {"room": {"type": "string", "maxLength": 9}}, "required": ["room"], "additionalProperties": False}


def test_json_that_was_cut_anywhere_is_continued_to_one_whole_value(talker):
    def rest(begun):
        messages, form = [HELLO, {"role": "assistant", "content": begun}], {"type": "json_schema", "schema": ROOM}
        options = {"model": "talker", "seed": 1, "max_tokens": 900, "extra_body": {"continue_final_message": True}}
        return talker.openai.chat.completions.create(messages=messages, response_format=form, **options).choices[0].message.content

    whole = json.dumps({"room": "Küche"})
    for cut in range(1, len(whole) + 1):
        jsonschema.validate(json.loads(whole[:cut] + rest(whole[:cut])), ROOM)
    with pytest.raises(openai.BadRequestError, match="begins as"):
        rest('{"room": 7')


def test_a_listed_tool_can_be_removed_and_added_again(actor):
    def is_called(*kinds):
        changes = [{"role": "system", "content": [{"type": kind, "tool": {"type": "tool_reference", "name": "read_secret"}}]} for kind in kinds]
        tools = [{"name": "read_secret", "input_schema": ROOM}]
        answer = json.load(actor.post("messages", messages=[HELLO, *changes], tools=tools, temperature=0, max_tokens=20))
        return "read_secret" in json.dumps(answer["content"])

    assert [is_called(), is_called("tool_removal"), is_called("tool_removal", "tool_addition")] == [True, False, True]


def test_no_call_comes_as_text_when_none_is_wanted(actor):
    tools = [{"type": "function", "function": {"name": "read_secret", "parameters": ROOM}}]
    answer = actor.openai.chat.completions.create(model="actor", messages=[HELLO], tools=tools, tool_choice="none", temperature=0, max_tokens=20)
    assert "<tool_call>" not in answer.choices[0].message.content


LARK = ("lark", 'start: "a" /[0-9]{2}/')


@pytest.mark.parametrize("syntax, definition", [("regex", r"a\d{2}"), ("regex", r"^a[0-9]{2}$"), LARK])
def test_a_custom_tool_s_input_follows_its_grammar(talker, syntax, definition):
    tool = {"type": "custom", "name": "f", "format": {"type": "grammar", "syntax": syntax, "definition": definition}}
    options = {"tool_choice": "required", "parallel_tool_calls": False, "extra_body": {"seed": 1, "logit_bias": {ord('"'): 100}}}
    [call] = talker.openai.responses.create(model="talker", input="Hello", tools=[tool], max_output_tokens=900, **options).output
    assert re.fullmatch(r"a\d{2}", call.input)


@pytest.mark.parametrize("rest, status", [("` tags hold", 200), (" and </tool_call> hold", 200), ("", 400), ('\n{"na', 400), ('{"arguments": {', 400)])
def test_a_prefill_may_mention_a_call_s_marker_but_not_begin_a_call(actor, rest, status):
    messages = [HELLO, {"role": "assistant", "content": "Well, <tool_call>" + rest}]
    answer = actor.post("chat/completions", messages=messages, tools=[{"name": "read_secret"}], continue_final_message=True, max_tokens=1)
    assert answer.status == status
