"""Tool calls and JSON schemas in all three chat APIs, through the stock `openai` and `anthropic` packages."""

import json
from typing import Literal

import anthropic
import jsonschema
import openai
import pydantic
import pytest
from harness import MODEL, proof, reference, request
from talker import CALL, END

WEATHER = {
    "type": "object",
    "properties": {"city": {"type": "string", "maxLength": 12}, "days": {"type": "integer", "minimum": 1, "maximum": 7}},
    "required": ["city", "days"],
}
SCHEMAS = {"weather": WEATHER, "weather_now": {"type": "object", "properties": {}}}
FUNCTIONS = [{"name": name, "description": "Looks outside", "parameters": schema} for name, schema in SCHEMAS.items()]
TOOLS = [{"type": "function", "function": function} for function in FUNCTIONS]
QUESTION = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "Rain in Oslo?"}]
CALLED = {"id": "c7", "type": "function", "function": {"name": "weather", "arguments": '{"city":"Oslo","days":1}'}}
HISTORY = [
    *QUESTION,
    {"role": "assistant", "content": None, "tool_calls": [CALLED]},
    {"role": "tool", "tool_call_id": "c7", "content": "Rain."},
]
# Some words, and then a call or a few.
EAGER = {"seed": 3, "temperature": 1, "logit_bias": {str(CALL): 3, str(END): 0.5}}


class Fish(pydantic.BaseModel):
    class Fin(pydantic.BaseModel):
        rays: int = pydantic.Field(ge=3, le=40)

    name: str = pydantic.Field(pattern="^[a-z]{3,8}$")
    depth: Literal["shallow", "deep"]
    fins: list[Fin] = pydantic.Field(min_length=1, max_length=3)
    glows: bool | None


def chat(gateway, model="talker", **options):
    return gateway.openai.chat.completions.create(**{"model": model, "messages": QUESTION, "max_tokens": 2000, **options})


def prompt_text(gateway, **body):
    post = lambda path, body: json.load(request(f"{gateway.url}/{path}", "POST", body))
    return post("detokenize", post("tokenize", body))["prompt"]


def expected(talker, messages, **options):
    answer = reference(messages, 2000, talker.folder, **options)
    return {"tokens": answer["tokens"], "digest": answer["digest"]}


def checked_calls(message):
    calls = [(call.function.name, json.loads(call.function.arguments)) for call in message.tool_calls or []]
    for name, arguments in calls:
        jsonschema.validate(arguments, {**SCHEMAS[name], "additionalProperties": False})
    return calls


def test_a_models_own_template_writes_the_tools_and_the_history(talker):
    assert prompt_text(talker, messages=HISTORY, tools=TOOLS[1:]) == (
        f"<|start|>tool: {json.dumps(FUNCTIONS[1])}\nsystem: Be brief.<|end|>user: Rain in Oslo?<|end|>"
        'assistant: <|call|>{"name": "weather", "arguments": {"city": "Oslo", "days": 1}}\n;<|end|>'
        "tool: Rain.<|end|>assistant: "
    )


def test_a_model_whose_template_knows_no_tools_is_told_of_them_and_can_call_one(gateway):
    text = prompt_text(gateway, messages=HISTORY, tools=TOOLS)
    assert text.startswith("system: Be brief.\n\n") and json.dumps(TOOLS[0]) in text
    assert text.endswith(
        'assistant: <tool_call>\n{"name": "weather", "arguments": {"city": "Oslo", "days": 1}}\n</tool_call>\n'
        "user: <tool_response>\nRain.\n</tool_response>\nassistant:"
    )
    [choice] = chat(gateway, MODEL, messages=HISTORY, tools=TOOLS, tool_choice="required").choices
    assert (choice.finish_reason, choice.message.content, len(checked_calls(choice.message))) == ("tool_calls", None, 1)


def test_calls_are_well_formed_exact_and_the_same_when_streamed(talker):
    options = {"messages": HISTORY, "tools": TOOLS, "n": 12, **EAGER}
    choices = chat(talker, **options).choices
    with talker.openai.chat.completions.stream(model="talker", max_tokens=2000, **options) as stream:
        streamed = stream.until_done().current_completion_snapshot.choices
    for choice, other in zip(choices, streamed, strict=True):
        assert proof(choice) == expected(talker, HISTORY, tools=TOOLS, **{**EAGER, "seed": choice.seed})
        assert choice.finish_reason == other.finish_reason == ("tool_calls" if choice.message.tool_calls else "stop")
        assert checked_calls(other.message) == checked_calls(choice.message)
        assert other.message.content == (choice.message.content or "")
        assert "<|call|>" not in other.message.content

    calls = [call for choice in choices for call in choice.message.tool_calls or []]
    assert len({call.id for call in calls}) == len(calls) and {call.function.name for call in calls} == set(SCHEMAS)
    assert any(choice.message.content and len(choice.message.tool_calls or []) > 1 for choice in choices)


def test_tool_choice_and_parallel_tool_calls_are_obeyed(talker):
    def names(**options):
        choices = chat(talker, tools=TOOLS, n=8, **EAGER, **options).choices
        return {tuple(name for name, _ in checked_calls(choice.message)) for choice in choices}

    assert names(tool_choice="none") == {()}
    assert names(tool_choice={"type": "function", "function": {"name": "weather"}}) == {("weather",)}
    assert names(tool_choice="required", parallel_tool_calls=False) == {("weather",), ("weather_now",)}


def test_a_call_that_max_tokens_cuts_short_is_not_passed_off_as_whole(talker):
    choice = {"type": "function", "function": {"name": "weather"}}
    [choice] = chat(talker, tools=TOOLS, tool_choice=choice, max_tokens=40, seed=1).choices
    assert (choice.finish_reason, choice.message.tool_calls[0].function.name) == ("length", "weather")


def test_a_schema_is_enforced_while_sampling(talker):
    options = {"model": "talker", "messages": QUESTION, "n": 6, "seed": 1, "max_tokens": 2000}
    choices = talker.openai.chat.completions.parse(response_format=Fish, **options).choices
    assert len({choice.message.parsed.name for choice in choices}) == 6

    form = {"type": "json_schema", "json_schema": {"name": "weather", "schema": {**WEATHER, "additionalProperties": False}}}
    [choice] = chat(talker, response_format=form, seed=1).choices
    jsonschema.validate(json.loads(choice.message.content), WEATHER)
    assert (choice.finish_reason, proof(choice)) == ("stop", expected(talker, QUESTION, response_format=form, seed=1, temperature=1))


def test_json_mode_gives_an_object_even_from_a_model_with_no_end_token(gateway):
    closing = {str(ord(letter)): 3 for letter in '"}]'}
    for choice in chat(gateway, MODEL, response_format={"type": "json_object"}, logit_bias=closing, n=6, seed=1).choices:
        assert (choice.finish_reason, type(json.loads(choice.message.content))) == ("stop", dict)


def test_with_tools_and_a_schema_the_answer_is_a_call_or_follows_the_schema(talker):
    form = {"type": "json_schema", "json_schema": {"name": "it", "schema": {"enum": ["<|call|>", 1]}}}
    choices = chat(talker, tools=TOOLS, response_format=form, n=12, seed=1, temperature=2, logit_bias={"34": 3}).choices
    assert {choice.finish_reason for choice in choices} == {"tool_calls", "stop"}
    assert all(checked_calls(choice.message) or json.loads(choice.message.content) in ["<|call|>", 1] for choice in choices)


@pytest.mark.parametrize(
    "schema",
    [
        {"type": "array", "uniqueItems": True},
        {"type": "integer", "minimum": 2, "maximum": 1},
        {"type": "string", "pattern": "("},
        {"const": 2**64 - 1},
        {"allOf": [{"multipleOf": 9999}, {"multipleOf": 9998}]},
        {"allOf": [{"multipleOf": 0.000001}, {"multipleOf": 5000}], "minimum": 1, "maximum": 6000},
        {"type": "object", "patternProperties": {"^[ab]$": {"const": 1}}, "additionalProperties": False, "minProperties": 2},
        {"$ref": "http://example.com/schema"},
    ],
    ids=str,
)
def test_a_schema_that_cannot_be_enforced_is_refused_unless_it_is_a_lax_tools(talker, schema):
    tool = lambda strict: [{"type": "function", "function": {"name": "f", "strict": strict, "parameters": {"properties": {"x": schema}, "required": ["x"]}}}]
    form = {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}
    for field, value in [("response_format", form), ("tools", tool(True))]:
        with pytest.raises(openai.BadRequestError, match="cannot be enforced") as refusal:
            chat(talker, **{field: value})
        assert refusal.value.param == field
    chat(talker, tools=tool(False), max_tokens=1)


def test_no_schema_is_deep_enough_to_crash_the_gateway(talker):
    def ask(depth):
        chain = {str(i): {"$ref": f"#/$defs/{i + 1}"} for i in range(depth)} | {str(depth): {"const": 1}}
        form = {"type": "json_schema", "schema": {"$ref": "#/$defs/0", "$defs": chain}}
        return talker.post(prompt="x", response_format=form).status

    assert [ask(4900), ask(40_000)] == [200, 400]


def test_responses_are_the_same_conversation_as_a_chat(talker):
    items = [
        {"role": "user", "content": [{"type": "input_text", "text": "Rain in Oslo?"}]},
        {"type": "function_call", "call_id": "c7", **CALLED["function"]},
        {"type": "function_call_output", "call_id": "c7", "output": "Rain."},
    ]
    tools = [{"type": "function", **function} for function in FUNCTIONS]
    options = {"model": "talker", "instructions": "Be brief.", "tools": tools, "max_output_tokens": 2000, "extra_body": EAGER}
    whole = talker.openai.responses.create(input=items, **options)
    [choice] = chat(talker, messages=HISTORY, tools=TOOLS, **EAGER).choices
    assert (whole.status, proof(whole)) == ("completed", proof(choice))

    with talker.openai.responses.stream(input=items, **options) as stream:
        events = list(stream)
    assert [event.sequence_number for event in events] == list(range(len(events)))
    deltas = lambda kind: "".join(event.delta for event in events if event.type == f"response.{kind}.delta")
    assert deltas("output_text") == choice.message.content
    assert deltas("function_call_arguments") == "".join(call.function.arguments for call in choice.message.tool_calls)
    for response in [whole, events[-1].response]:
        assert response.output_text == choice.message.content
        assert [(call.name, json.loads(call.arguments)) for call in response.output[1:]] == checked_calls(choice.message)

    # An agent sends the output back as it came.
    results = [{"type": "function_call_output", "call_id": call.call_id, "output": "Sun."} for call in whole.output[1:]]
    later = talker.openai.responses.create(input=[*items, *whole.output, *results], **options)
    assert later.usage.input_tokens > whole.usage.total_tokens


def test_a_response_follows_a_schema_and_says_when_it_was_cut_short(talker):
    assert isinstance(talker.openai.responses.parse(model="talker", input="A fish?", text_format=Fish).output_parsed, Fish)
    short = {"model": "talker", "input": "A fish?", "max_output_tokens": 3, "extra_body": {"ignore_eos": True}}
    *_, last = talker.openai.responses.create(stream=True, **short)
    assert (last.type, last.response.incomplete_details.reason) == ("response.incomplete", "max_output_tokens")


def test_messages_are_the_same_conversation_as_a_chat(talker):
    messages = [
        {"role": "user", "content": "Rain in Oslo?"},
        {"role": "assistant", "content": [{"type": "tool_use", "id": "t", "name": "weather", "input": {"city": "Oslo", "days": 1}}]},
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "t", "content": [{"type": "text", "text": "Rain."}]}]},
    ]
    tools = [{"name": name, "description": "Looks outside", "input_schema": schema} for name, schema in SCHEMAS.items()]
    asked = {"model": "talker", "system": [{"type": "text", "text": "Be brief."}], "messages": messages, "tools": tools}
    whole = talker.anthropic.messages.create(max_tokens=2000, extra_body=EAGER, **asked)
    answer = chat(talker, messages=HISTORY, tools=TOOLS, **EAGER)
    assert proof(whole) == proof(answer.choices[0])
    assert talker.anthropic.messages.count_tokens(**asked).input_tokens == answer.usage.prompt_tokens

    with talker.anthropic.messages.stream(max_tokens=2000, extra_body=EAGER, **asked) as stream:
        streamed = stream.get_final_message()
    for message in [whole, streamed]:
        text, *calls = message.content
        assert (message.stop_reason, text.text) == ("tool_use", answer.choices[0].message.content)
        assert [(call.name, call.input) for call in calls] == checked_calls(answer.choices[0].message)
        usage = message.usage
        assert usage.input_tokens + usage.cache_read_input_tokens + usage.output_tokens == answer.usage.total_tokens


def test_a_message_goes_on_from_the_assistants_words_and_names_its_stop_sequence(gateway):
    messages = [{"role": "user", "content": "Hello"}, {"role": "assistant", "content": " Well,"}]
    tokens = reference(b"user: Hello\nassistant: Well,", 60)["tokens"]
    stop = next(chr(token) for token in tokens[5:] if token < 128)
    options = {"model": MODEL, "messages": messages, "max_tokens": 60, "extra_body": {"temperature": 0}}
    message = gateway.anthropic.messages.create(stop_sequences=["never", stop], **options)
    assert (message.stop_reason, message.stop_sequence) == ("stop_sequence", stop)
    assert message.token_ids == tokens[: tokens.index(ord(stop)) + 1]
    assert gateway.anthropic.messages.create(**options).stop_reason == "max_tokens"
    assert isinstance(gateway.anthropic.messages.parse(**{**options, "max_tokens": 2000, "extra_body": {"seed": 1, "logit_bias": {"34": 3, "125": 3}}}, output_format=Flag).parsed_output, Flag)


class Flag(pydantic.BaseModel):
    is_raised: bool


def test_anthropics_clients_get_its_errors_and_may_send_any_of_the_keys(swarm):
    swarm.serve("0..8")
    client = swarm.gateway("--api-key one --api-key two").anthropic
    create = lambda content: client.messages.create(model=MODEL, max_tokens=1, messages=[{"role": "user", "content": content}])
    with pytest.raises(anthropic.AuthenticationError) as refusal:
        create("Hello")
    assert (refusal.value.body["type"], refusal.value.body["error"]["type"]) == ("error", "authentication_error")

    client.api_key = "two"
    assert create("Hello").usage.output_tokens == 1
    assert [model.id for model in client.models.list()] == [MODEL]
    with pytest.raises(anthropic.BadRequestError, match="`messages`"):
        create([{"type": "image", "source": {"type": "url", "url": "http://localhost/fish.png"}}])
