"""A model's answer is the same under a format as with none, through the gateway."""

import json

import actor
import pytest
import spellings
from harness import Swarm, request

TEXT = '{\n  "tags": {"via": "a\\/b", "host": "a.org"},\n  "rate": 2.5e-05,\n  "city": "Z\\u00fcrich"\n}'
SCHEMA = {
    "type": "object",
    "properties": {
        "city": {"type": "string", "pattern": "^[A-Z][a-zü]+$"},
        "rate": {"type": "number", "exclusiveMinimum": 0, "maximum": 1},
        "tags": {"type": "object", "required": ["host"], "additionalProperties": {"type": "string"}},
    },
    "required": ["city", "rate", "tags"],
}
ASKED = {"model": "actor", "messages": [{"role": "user", "content": "Hello"}], "temperature": 0, "max_tokens": 50}


@pytest.fixture(scope="module")
def speller(tmp_path_factory):
    """It wants to say TEXT, or to call `read_secret` with it."""
    with pytest.MonkeyPatch.context() as patch:
        opening, _, closing = actor.SCRIPTS["read_secret"]
        patch.setattr(actor, "SCRIPTS", {"greet": [" " + TEXT], "read_secret": [opening, TEXT, closing]})
        folder = actor.write_actor(tmp_path_factory.mktemp("speller") / "actor", blocks=1)
    with Swarm(folder) as swarm:
        swarm.serve("0..1")
        yield swarm.gateway()


def test_the_grammar_s_cases_are_what_json_and_jsonschema_say():
    assert spellings.CASES.read_text().splitlines() == spellings.cases(spellings.SEED, spellings.COUNT).splitlines()


@pytest.mark.parametrize("form", [{"type": "text"}, {"type": "json_object"}, {"type": "json_schema", "schema": SCHEMA}], ids=lambda it: it["type"])
def test_a_format_leaves_a_valid_answer_as_it_is(speller, form):
    assert speller.openai.chat.completions.create(response_format=form, **ASKED).choices[0].message.content == " " + TEXT


@pytest.mark.parametrize("strict", [False, True])
def test_a_schema_leaves_valid_arguments_as_they_are(speller, strict):
    tool = {"type": "function", "function": {"name": "read_secret", "parameters": SCHEMA, "strict": strict}}
    [call] = speller.openai.chat.completions.create(tools=[tool], **ASKED).choices[0].message.tool_calls
    assert call.function.arguments == TEXT


def test_line_breaks_in_arguments_break_no_stream(speller):
    tool = {"type": "function", "function": {"name": "read_secret", "parameters": SCHEMA}}
    lines = request(f"{speller.url}/api/chat", "POST", {**ASKED, "tools": [tool]})
    calls = [call for line in lines for call in json.loads(line)["message"].get("tool_calls", [])]
    assert [call["function"]["arguments"] for call in calls] == [json.loads(TEXT)]
    asked = {"model": "actor", "messages": ASKED["messages"], "max_tokens": 50, "extra_body": {"temperature": 0}}
    with speller.anthropic.messages.stream(tools=[{"name": "read_secret", "input_schema": SCHEMA}], **asked) as stream:
        assert stream.get_final_message().content[0].input == json.loads(TEXT)
