"""What agents and desktop programs need beyond the plain APIs, with their own libraries at their default settings."""

import json
import subprocess
import sys

import ollama
import openai
import pytest
from actor import ESSAY, GREETING, REPORT, SECRET, THOUGHTS
from harness import EXAMPLES, MODEL, PATIENCE, Swarm, proof, reference, request
from talker import write_talker

HELLO = [{"role": "user", "content": "Hello"}]
ROOM = {"type": "object", "properties": {"room": {"type": "string"}}, "required": ["room"]}


@pytest.mark.parametrize("example, said", [("openai_agents.py", REPORT), ("pydantic_agent.py", REPORT), ("ollama_client.py", GREETING)])
def test_an_example_works_as_it_is(actor, example, said):
    printed = subprocess.check_output([sys.executable, EXAMPLES / example], env={"GATEWAY": actor.url}, text=True, timeout=PATIENCE)
    assert "".join(said) in printed.splitlines()


@pytest.mark.parametrize("max_tokens", [20_000, 1_000_000], ids=["beyond the KV cache", "beyond the context"])
def test_a_chat_s_limit_is_cut_to_fit(swarm, max_tokens):
    swarm.serve("0..8", "--cache-positions 256")
    answer = swarm.gateway().openai.chat.completions.create(model=MODEL, messages=HELLO, max_tokens=max_tokens, temperature=0)
    assert answer.choices[0].finish_reason == "length" and answer.usage.total_tokens in (256, 257)
    assert proof(answer.choices[0]).items() <= reference(HELLO, answer.usage.completion_tokens).items()


def test_a_request_that_names_no_temperature_gets_the_model_s_own_settings(tmp_path):
    folder, own = write_talker(tmp_path / "talker"), {"temperature": 0.5, "top_k": 3, "repetition_penalty": 1.5}
    (folder / "generation_config.json").write_text(json.dumps(own))
    with Swarm(folder) as swarm:
        swarm.serve("0..8")
        client = swarm.gateway().openai
        ask = lambda **named: proof(client.chat.completions.create(model="", messages=HELLO, max_tokens=30, seed=1, **named).choices[0])
        assert ask().items() <= reference(HELLO, 30, folder, seed=1, **own).items()
        assert ask(temperature=1).items() <= reference(HELLO, 30, folder, seed=1, temperature=1).items()
        assert own.items() <= client.models.list().data[0].default_sampling.items()


def test_a_function_in_a_namespace_is_called_under_it_and_a_stored_response_is_continued(actor):
    tools = [{"type": "namespace", "name": "vault", "description": "", "tools": [{"type": "function", "name": "open_door", "parameters": ROOM}]},
             {"type": "web_search", "external_web_access": False}]
    create = lambda **fields: actor.openai.responses.create(model="actor", tools=tools, **fields)
    first = create(input="Go in")
    [call] = first.output
    assert (call.namespace, call.name, json.loads(call.arguments)) == ("vault", "open_door", {"room": "cellar"})

    question, result = {"role": "user", "content": "Go in"}, {"type": "function_call_output", "call_id": call.call_id, "output": SECRET}
    whole = create(input=[question, call, result], store=False)
    assert whole.output_text == "".join(REPORT)
    # The digest covers the prompt, so each way gave the model the same conversation.
    assert create(input=[result], previous_response_id=first.id).digest == whole.digest
    assert create(input=[question, {"type": "item_reference", "id": call.id}, result]).digest == whole.digest
    with pytest.raises(openai.NotFoundError):
        actor.openai.responses.retrieve(whole.id)


def test_a_stored_response_is_its_own_key_s_alone_until_it_is_deleted(actor):
    mine, theirs = actor.openai.responses, actor.openai.with_options(api_key="another").responses
    stored = list(mine.create(model="actor", input="Hello", stream=True))[-1].response
    assert mine.retrieve(stored.id) == stored
    for use in [theirs.retrieve, theirs.delete]:
        with pytest.raises(openai.NotFoundError):
            use(stored.id)
    for fields in [{"input": "More", "previous_response_id": stored.id}, {"input": [{"id": stored.output[0].id}]}]:
        with pytest.raises(openai.BadRequestError, match="not stored"):
            theirs.create(model="actor", **fields)
    mine.delete(stored.id)
    with pytest.raises(openai.NotFoundError):
        mine.retrieve(stored.id)


@pytest.mark.parametrize("stream", [False, True])
def test_ollama_s_chat_has_tools_and_thoughts(actor, stream):
    def chat(messages, **fields):
        answer = ollama.Client(actor.url).chat("actor:latest", messages, stream=stream, **fields)
        parts = list(answer) if stream else [answer]
        assert [part.done for part in parts] == [False] * (len(parts) - 1) + [True] and parts[-1].done_reason == "stop"
        return [part.message for part in parts]

    tools = [{"type": "function", "function": {"name": "read_secret", "parameters": ROOM}}]
    turn = chat(HELLO, tools=tools)[-1]
    assert [(call.function.name, call.function.arguments) for call in turn.tool_calls] == [("read_secret", {"room": "attic"})]
    report = chat([*HELLO, turn, {"role": "tool", "tool_name": "read_secret", "content": SECRET}], tools=tools)
    assert "".join(part.content for part in report) == "".join(REPORT)
    essay = chat([{"role": "user", "content": "lanternfish"}], think=True)
    assert ["".join(getattr(part, field) or "" for part in essay) for field in ("thinking", "content")] == ["".join(THOUGHTS), "".join(ESSAY)]


def test_ollama_s_options_are_obeyed_or_refused(talker):
    options = {"seed": 3, "temperature": 0.9, "top_k": 5, "repeat_penalty": 1.2, "num_predict": 12, "num_ctx": 4096}
    body = {"model": "talker", "prompt": "Hello", "options": options, "stream": False}
    answer = json.load(request(f"{talker.url}/api/generate", "POST", body))
    expected = reference(HELLO, 12, talker.folder, seed=3, temperature=0.9, top_k=5, repetition_penalty=1.2)
    assert (answer["token_ids"], answer["digest"], answer["eval_count"]) == (expected["tokens"], expected["digest"], 12)

    client = ollama.Client(talker.url)
    assert client.generate("talker", "Hello", raw=True, options=options).prompt_eval_count == 6
    assert json.loads(client.generate("talker", "Hello", format={"enum": ["yes"]}).response) == "yes"
    assert client.generate("talker").done_reason == "load"
    assert client.show("talker").modelinfo["relay.block_count"] == 8
    with pytest.raises(ollama.ResponseError, match="^`mirostat`"):
        client.generate("talker", "Hello", options={"mirostat": 2})
    with pytest.raises(ollama.ResponseError, match="runs `talker`"):
        client.show("another")
