"""What Claude Code, Codex and OpenCode send, and that a conversation's next turn starts from the KV cache of its last."""

import base64
import json

import ollama
import pytest
from actor import CALLS, REPORT, SECRET
from harness import MODEL, request

RULES = "Keep the tank clean. " * 40
ASK = {"role": "user", "content": "What is the secret?"}
ROOM = {"type": "object", "properties": {"room": {"type": "string"}}, "required": ["room"]}
SEARCH = {"type": "object", "properties": {"query": {"type": "string"}}, "required": ["query"]}
PAGE = 64
DATA = base64.b64encode(bytes(range(255))).decode()


def post(gateway, path, status=200, **body):
    response = request(gateway.url + path, "POST", body)
    answer = json.load(response)
    assert response.status == status, answer
    return answer


class Conversation:
    """Asks for one turn after another, each of which must reuse all the whole pages of the last one's prompt."""

    def __init__(self, gateway, path):
        self.gateway, self.path, self.length = gateway, path, 0

    def ask(self, **body):
        answer = post(self.gateway, self.path, temperature=0, max_tokens=20, **body)
        usage = answer["usage"]
        cached = usage["cache_read_input_tokens"] if "messages" in body else usage["input_tokens_details"]["cached_tokens"]
        assert cached > self.length - 2 * PAGE
        self.length = usage["input_tokens"] + usage.get("cache_read_input_tokens", 0)
        return answer


def text(words):
    return {"type": "text", "text": words}


def result(call, *content):
    return {"role": "user", "content": [{"type": "tool_result", "tool_use_id": call["id"], "content": content}]}


def test_claude_code_s_second_conversation_starts_from_the_first_one_s_system_prompt(actor):
    conversation = Conversation(actor, "/v1/messages")
    for mark in ("a11", "b22"):
        line = f"x-anthropic-billing-header: cc_version=2.1.361.{mark}; cc_entrypoint=cli;"
        conversation.ask(system=[text(line), text(RULES)], messages=[ASK])


@pytest.mark.parametrize("how", ["found", "added", "defined"])
def test_a_tool_that_claude_code_loads_late_can_be_called_and_costs_no_prefix(actor, how):
    conversation, secret = Conversation(actor, "/v1/messages"), {"name": "read_secret", "input_schema": ROOM, "defer_loading": True}
    messages = [ASK, {"role": "system", "content": [], "output_config": {"effort": "low"}}]
    asked = {"system": how + RULES, "messages": messages, "tools": [{"name": "tool_search", "input_schema": SEARCH}]}
    [call] = conversation.ask(**asked)["content"]
    asked["tools"][:0] = [] if how == "defined" else [secret]
    tool = {"type": "tool_definition", "definition": secret} if how == "defined" else {"type": "tool_reference", "name": "read_secret"}
    messages.append({"role": "assistant", "content": [call]})
    if how == "found":
        messages.append(result(call, {"type": "tool_reference", "tool_name": "read_secret"}))
    else:
        messages += [result(call), {"role": "system", "content": [{"type": "tool_addition", "tool": tool}]}]
    messages.append({"role": "system", "content": [], "output_config": {"effort": "high"}})
    [call] = conversation.ask(**asked)["content"]
    assert (call["name"], call["input"]) == ("read_secret", CALLS["read_secret"])


def test_codex_finds_a_tool_by_a_search_of_its_own_and_keeps_its_prefix(actor):
    conversation, items = Conversation(actor, "/v1/responses"), [ASK]
    asked = {"instructions": RULES, "input": items, "text": {"verbosity": "low"}, "store": False}
    asked["tools"] = [{"type": "tool_search", "execution": "client", "description": "Finds tools", "parameters": SEARCH}]
    [call] = conversation.ask(**asked)["output"]
    assert (call["type"], call["execution"], call["arguments"]) == ("tool_search_call", "client", CALLS["tool_search"])
    found = [{"type": "function", "name": "read_secret", "parameters": ROOM, "defer_loading": True}]
    items += [call, {"type": "tool_search_output", "call_id": call["call_id"], "execution": "client", "tools": found}]
    items.append({"type": "configuration_update", "reasoning": {"effort": "high"}})
    [call] = conversation.ask(**asked)["output"]
    assert (call["type"], call["name"]) == ("function_call", "read_secret")


@pytest.mark.parametrize("is_an_item", [False, True])
def test_a_custom_tool_gets_plain_text_whole_or_streamed(actor, is_an_item):
    tool = {"type": "custom", "name": "exec", "format": {"type": "grammar", "syntax": "lark", "definition": "start: /.+/s"}}
    item = {"type": "additional_tools", "role": "developer", "tools": [{"type": "namespace", "name": "functions", "tools": [tool]}]}
    items, asked = [item] * is_an_item + [ASK], {"model": "actor", "tools": [] if is_an_item else [tool], "temperature": 0}
    [call] = actor.openai.responses.create(input=items, **asked).output
    assert (call.type, call.name, call.input) == ("custom_tool_call", "exec", CALLS["exec"]["input"])
    with actor.openai.responses.stream(input=items, **asked) as stream:
        deltas = [event.delta for event in stream if event.type.endswith(".delta")]
    assert deltas == [call.input]
    items += [call, {"type": "custom_tool_call_output", "call_id": call.call_id, "output": SECRET}]
    assert actor.openai.responses.create(input=items, **asked).output_text == "".join(REPORT)


def shown(path, data):
    """A user's message with a picture, and a tool's call and its result with one."""
    url, source = f"data:image/png;base64,{data}", {"type": "base64", "media_type": "image/png", "data": data}
    call = {"role": "assistant", "tool_calls": [{"id": "1", "function": {"name": "f", "arguments": {}}}]}
    if path == "/v1/messages":
        parts, use = [{"type": kind, "source": source} for kind in ("document", "image")], {"type": "tool_use", "id": "1", "name": "f", "input": {}}
        return {"role": "user", "content": parts}, [{"role": "assistant", "content": [use]}, result(use, *parts)]
    if path == "/v1/responses":
        parts = [{"type": "input_image", "image_url": url}]
        call = {"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"}
        return {"role": "user", "content": parts}, [call, {"type": "function_call_output", "call_id": "1", "output": parts}]
    if path == "/api/chat":
        return {**ASK, "images": [data]}, [call, {"role": "tool", "images": [data]}]
    asked = {"role": "user", "content": [{"type": "image_url", "image_url": {"url": url}}]}
    return asked, [call, {"role": "tool", "tool_call_id": "1", "content": "Read."}, asked]


@pytest.mark.parametrize("path", ["/v1/messages", "/v1/responses", "/v1/chat/completions", "/api/chat"])
def test_a_question_about_a_picture_is_refused_but_a_picture_in_the_history_ends_no_conversation(actor, path):
    field = "input" if path == "/v1/responses" else "messages"
    # Together they are larger than a body may be.
    question, returned = shown(path, DATA * 8000)
    assert "Could not process image" in str(post(actor, path, 400, **{field: [question]}))
    for messages in [[ASK, *returned], [question, ASK]]:
        response = request(actor.url + path, "POST", {field: messages, "stream": False})
        assert (response.status, response.headers["ignored-fields"]) == (200, f"{field}.attachment")


def test_the_model_is_told_of_a_picture_that_is_left_out_and_only_attachments_make_a_body_larger(actor):
    tokens = post(actor, "/tokenize", messages=[shown("", DATA)[0], ASK])["tokens"]
    assert "[image left out" in post(actor, "/detokenize", tokens=tokens)["prompt"]
    post(actor, "/tokenize", 413, prompt=DATA * 8000)


def test_half_an_emoji_is_a_replacement_character_wherever_it_is(actor):
    def tokens(half):
        call = {"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": json.dumps({half: half}, ensure_ascii=False)}}]}
        tools = [{"name": "f", "description": half, "parameters": {"properties": {half: {"title": half}}}}]
        return post(actor, "/tokenize", messages=[call, {"role": "tool", "content": f"{half}🐟{half}"}], tools=tools)["tokens"]

    assert tokens("\ud83d") == tokens("\udc1f") == tokens("\ufffd")


@pytest.mark.parametrize("path", ["completions", "chat/completions", "responses", "messages"])
def test_a_field_that_asks_for_nothing_changes_nothing(gateway, path):
    own = {"completions": "prompt", "responses": "input"}.get(path, "messages")
    asked = {own: [ASK] if own == "messages" else "Hi", "max_tokens": 2, "seed": 1}
    nothing = {
        "modalities": [], "audio": {}, "previous_response_id": "", "conversation": "", "stop": "", "stop_sequences": [], "logit_bias": [],
        "tool_choice": {}, "response_format": {}, "thinking": {}, "reasoning": {"effort": None}, "reasoning_effort": "", "logprobs": False,
        "grammar": False, "extra_body": {"top_k": 0}, "text": {"verbosity": "medium"}, "top_p": "", "stream_options": {},
    }
    assert post(gateway, f"/v1/{path}", **asked, **nothing)["digest"] == post(gateway, f"/v1/{path}", **asked)["digest"]
    for name, value in [("web_search_options", {}), ("extra_body", {"top_k": 5}), ("do_sample", False), ("enable_thinking", False)]:
        assert post(gateway, f"/v1/{path}", 400, **asked, **{name: value})["error"]["param"] == name


def test_a_prompt_that_is_too_long_is_refused_in_the_words_on_which_claude_code_shortens_it(gateway):
    error = post(gateway, "/v1/messages", 400, messages=[{"role": "user", "content": "a" * 40_000}])["error"]
    assert error["message"].startswith("prompt is too long: 40017 tokens > 32768 maximum")


def test_ollama_s_embeddings_are_openai_s_and_a_model_that_thinks_says_so(gateway, actor):
    client, texts = ollama.Client(gateway.url), ["a cod", "an eel"]
    expected = [entry["embedding"] for entry in post(gateway, "/v1/embeddings", input=texts)["data"]]
    assert client.embed(MODEL, texts, truncate=True, keep_alive=5, options={"num_ctx": 2048}).embeddings == expected
    assert client.embeddings(MODEL, texts[0]).embedding == expected[0]
    assert client.embed(MODEL, "").embeddings == []
    with pytest.raises(ollama.ResponseError, match="`input`"):
        client.embed(MODEL, "a" * 40_000, truncate=False)
    assert "thinking" not in client.show(MODEL).capabilities and "thinking" in ollama.Client(actor.url).show("actor").capabilities


@pytest.mark.parametrize("peers, words", [(3, 1000), (1, 260)], ids=["much is left", "little is left"])
def test_a_stream_that_waits_has_events_and_a_caller_who_asks_again_goes_on_where_it_was(swarm, peers, words):
    for _ in range(peers):
        swarm.serve("0..8", "--position-ms 2")
    gateway, messages = swarm.gateway(), [{"role": "user", "content": "cod " * words}]
    with gateway.anthropic.messages.stream(model=MODEL, messages=messages, max_tokens=2) as stream:
        assert stream.response.headers["x-accel-buffering"] == "no"
        assert next(event for event in stream if event.type == "content_block_delta").delta.text == ""
    response = request(f"{gateway.url}/v1/messages", "POST", {"messages": messages, "stream": True}, {"x-api-key": "unused"})
    first = next(notice for line in response if line.startswith(b":") and (notice := json.loads(line[1:]))["event"] == "progress")
    assert first["done"] >= 6 * PAGE
