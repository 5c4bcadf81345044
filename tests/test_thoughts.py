"""A model that thinks aloud, through all three chat APIs and on the command line."""

import json

import jsonschema
import pytest
from harness import Swarm, proof, reference, request, run
from talker import CALL, CONTROL_TOKENS, END, THINK, THOUGHT, write_talker, write_thinker

QUESTION = [{"role": "user", "content": "Rain in Oslo?"}]
SCHEMA = {"type": "object", "properties": {"rain": {"type": "boolean"}}, "required": ["rain"], "additionalProperties": False}
FUNCTION = {"name": "report", "description": "", "parameters": SCHEMA}
# Some thoughts, and then some words.
PENSIVE = {"seed": 2, "temperature": 1, "logit_bias": {str(THOUGHT): 3, str(END): 1, str(THINK): -100, str(CALL): -100}}


@pytest.fixture(scope="module")
def thinker(tmp_path_factory):
    with Swarm(write_thinker(tmp_path_factory.mktemp("models") / "thinker")) as swarm:
        swarm.serve("0..8")
        gateway = swarm.gateway()
        gateway.folder, gateway.join = swarm.model, swarm.join
        yield gateway


def chat(thinker, messages=QUESTION, **options):
    return thinker.openai.chat.completions.create(model="thinker", messages=messages, max_tokens=2000, **PENSIVE, **options)


@pytest.fixture(scope="module")
def said(thinker):
    """The thoughts and the answer that PENSIVE gives, read off the tokens."""
    tokens = reference(QUESTION, 2000, thinker.folder, **PENSIVE)["tokens"]
    spell = lambda ids: json.load(request(f"{thinker.url}/detokenize", "POST", {"tokens": ids}))["prompt"]
    at = tokens.index(THOUGHT)
    thoughts, text = spell(tokens[:at]).lstrip("\n").rstrip(), spell([id for id in tokens[at:] if id < THINK or THOUGHT < id < 253])
    assert thoughts and text
    return thoughts, text.lstrip("\n"), at + 1


def test_a_chat_has_its_thoughts_apart_whole_and_streamed_and_so_has_the_reference(thinker, said):
    answer = chat(thinker)
    message = answer.choices[0].message
    assert (message.reasoning_content, message.content, answer.usage.completion_tokens_details.reasoning_tokens) == said
    deltas = [chunk.choices[0].delta for chunk in chat(thinker, stream=True)]
    assert tuple("".join(getattr(delta, field, "") for delta in deltas) for field in ["reasoning_content", "content"]) == said[:2]
    alone = reference(QUESTION, 2000, thinker.folder, **PENSIVE)
    assert (alone["reasoning_content"], alone["text"]) == said[:2]


def test_a_stop_string_does_not_end_thoughts(thinker, said):
    stop = next(letter for letter in said[0] if letter not in said[1])
    assert chat(thinker, stop=stop).choices[0].message.content == said[1]


def test_a_schema_or_a_forced_call_binds_the_answer_and_not_the_thoughts(thinker):
    form = {"type": "json_schema", "json_schema": {"name": "it", "schema": SCHEMA}}
    [choice] = chat(thinker, response_format=form).choices
    jsonschema.validate(json.loads(choice.message.content), SCHEMA)
    alone = reference(QUESTION, 2000, thinker.folder, response_format=form, **PENSIVE)
    assert (choice.message.reasoning_content, proof(choice)["digest"]) == (alone["reasoning_content"], alone["digest"])

    [choice] = chat(thinker, tools=[{"type": "function", "function": FUNCTION}], tool_choice="required", parallel_tool_calls=False).choices
    assert choice.message.reasoning_content and choice.message.content is None
    jsonschema.validate(json.loads(choice.message.tool_calls[0].function.arguments), SCHEMA)


def follow_up(thinker, said):
    """The choice after a history that has thoughts, which must reach the model."""
    history = lambda **more: [*QUESTION, {"role": "assistant", "content": said[1], **more}, *QUESTION]
    answer, forgetful = chat(thinker, history(reasoning_content=said[0])), chat(thinker, history())
    assert answer.usage.prompt_tokens > forgetful.usage.prompt_tokens
    return answer.choices[0]


def test_anthropics_thinking_blocks_go_out_and_come_back(thinker, said):
    options = {"model": "thinker", "max_tokens": 2000, "extra_body": PENSIVE, "thinking": {"type": "enabled", "budget_tokens": 1024}}
    with thinker.anthropic.messages.stream(messages=QUESTION, **options) as stream:
        streamed = stream.get_final_message()
    for message in [streamed, thinker.anthropic.messages.create(messages=QUESTION, **options)]:
        thinking, text = message.content
        assert (thinking.thinking, text.text) == said[:2]
    later = thinker.anthropic.messages.create(messages=[*QUESTION, {"role": "assistant", "content": message.content}, *QUESTION], **options)
    assert proof(later) == proof(follow_up(thinker, said))

    terse = thinker.anthropic.messages.create(messages=QUESTION, **{**options, "thinking": {"type": "disabled"}})
    assert [block.type for block in terse.content] == ["text"]


@pytest.mark.parametrize("form", [None, {"type": "json_schema", "schema": SCHEMA}])
def test_thoughts_end_at_their_budget_and_the_answer_follows(thinker, form):
    endless = {**PENSIVE, "logit_bias": {**PENSIVE["logit_bias"], str(THOUGHT): -100, str(END): -100}}
    thinking = {"type": "enabled", "budget_tokens": 20}
    message = thinker.anthropic.messages.create(
        model="thinker", messages=QUESTION, max_tokens=60, thinking=thinking, extra_body={**endless, "output_format": form}
    )
    assert [block.type for block in message.content] == ["thinking", "text"]
    assert message.token_ids.index(THOUGHT) == 19
    assert message.digest == reference(QUESTION, 60, thinker.folder, thinking_budget=20, response_format=form or {"type": "text"}, **endless)["digest"]


def test_a_responses_reasoning_items_go_out_and_come_back(thinker, said):
    options = {"model": "thinker", "max_output_tokens": 2000, "extra_body": PENSIVE}
    with thinker.openai.responses.stream(input=QUESTION, **options) as stream:
        events = list(stream)
    deltas = lambda kind: "".join(event.delta for event in events if event.type == f"response.{kind}.delta")
    assert (deltas("reasoning_text"), deltas("output_text")) == said[:2]
    for response in [events[-1].response, thinker.openai.responses.create(input=QUESTION, **options)]:
        assert [item.type for item in response.output] == ["reasoning", "message"]
        assert (response.output[0].content[0].text, response.output_text, response.usage.output_tokens_details.reasoning_tokens) == said
    later = thinker.openai.responses.create(input=[*QUESTION, *response.output, *QUESTION], **options)
    assert proof(later) == proof(follow_up(thinker, said))


def test_relay_chat_keeps_thoughts_out_of_its_output(thinker):
    ask = lambda seed: reference(QUESTION, 400, thinker.folder, seed=seed, temperature=1)
    seed, alone = next((seed, alone) for seed in range(100) if (alone := ask(seed))["text"] and "reasoning_content" in alone)
    flags = f"--join {thinker.join} --seed {seed} --temperature 1 --max-tokens 400"
    shown = run("chat", *flags.split(), input=QUESTION[0]["content"].encode())
    assert shown.stdout.decode() == alone["text"] + "\n"
    letters = lambda text: "".join(filter(str.isalnum, text))
    assert letters(alone["reasoning_content"]) in letters(shown.stderr.decode())


def test_harmony_s_thoughts_do_not_begin_again_once_their_budget_is_spent(tmp_path):
    markup = ["<|channel|>", "<|message|>"]
    template = "{# <|channel|>analysis<|message|> #}{{ tools }}{{ messages }}<|start|>assistant"
    folder = write_talker(tmp_path / "model", template, CONTROL_TOKENS | dict(enumerate(markup, THINK)))
    (folder / "generation_config.json").write_text(json.dumps({"eos_token_id": CALL}))
    (folder / "tokenizer_config.json").write_text(json.dumps({"chat_template": template}))
    # It would rather think than answer.
    bias = {THINK: 100, ord("a"): 80, THOUGHT: 60, ord("f"): 40}
    answer = reference(QUESTION, 100, folder, thinking_budget=30, tools=[FUNCTION], logit_bias=bias)
    assert set(answer["reasoning_content"]) == set(answer["text"]) == {"a"}
