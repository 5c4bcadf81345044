"""Every field of a request is obeyed, or refused by name."""

import json
from pathlib import Path

import pytest
from harness import Swarm, reference, request
from relay_chain import Client
from talker import TEMPLATE, write_talker

HELLO = [{"role": "user", "content": "Hello"}]
CALL = {"id": "1", "function": {"name": "f", "arguments": "{}"}}
LONG = {"ignore_eos": True, "temperature": 1}
# DeepSeek V4 thinks only if it is told to, and Qwen3 unless it is told not to.
SWITCHED = {
    "deepseek": (Path(__file__).parent.parent / "crates/model/src/family/deepseek_v4.jinja").read_text(),
    "qwen": TEMPLATE + "{{ '<think></think>' if enable_thinking is false }}",
}


@pytest.fixture(scope="module")
def striver(tmp_path_factory):
    """A gateway to a talker whose template writes the effort."""
    folder = write_talker(tmp_path_factory.mktemp("models") / "striver", "{{ reasoning_effort }}" + TEMPLATE)
    with Swarm(folder) as swarm:
        swarm.serve("0..8")
        gateway = swarm.gateway()
        gateway.folder = folder
        yield gateway


def post(gateway, path, **body):
    return json.load(request(f"{gateway.url}{path}", "POST", body))


def ollama(gateway, **options):
    return post(gateway, "/api/generate", prompt="a", stream=False, options={"num_predict": 40, **LONG, **options})


@pytest.mark.parametrize("limits", [(2, 20), (20, 2)])
def test_the_lower_of_a_chat_s_two_limits_counts(striver, limits):
    fields = {"max_completion_tokens": limits[1], "seed": 1, **LONG}
    [choice] = post(striver, "/v1/chat/completions", messages=HELLO, max_tokens=limits[0], **fields)["choices"]
    assert len(choice["token_ids"]) == 2
    assert choice["digest"] == reference(HELLO, limits[0], striver.folder, **fields)["digest"]


def test_the_seed_minus_one_is_a_random_one(striver):
    assert len({ollama(striver, seed=-1)["seed"] for _ in range(3)}) > 1


def test_ollama_s_window_for_penalties_is_obeyed_or_refused(striver):
    tokens = lambda **options: ollama(striver, temperature=0, **options)["token_ids"]
    plain, penalised = tokens(), tokens(repeat_penalty=3)
    assert plain != penalised
    assert tokens(repeat_penalty=3, repeat_last_n=0) == plain
    assert tokens(repeat_penalty=3, repeat_last_n=-1) == tokens(repeat_penalty=3, repeat_last_n=1000) == penalised
    assert tokens(repeat_last_n=8, penalize_newline=False, mirostat=0, mirostat_tau=5, tfs_z=1, colour=None) == plain
    assert ollama(striver, frequency_penalty=1, repeat_last_n=8)["error"].startswith("`repeat_last_n`")
    question = [{"role": "user", "content": "a"}]
    windowed = reference(question, 40, striver.folder, ignore_eos=True, repetition_penalty=3, repetition_penalty_range=2)["tokens"]
    assert tokens(repeat_penalty=3, repeat_last_n=2) == windowed != penalised
    for name, value in [("penalize_newline", False), ("colour", "red"), ("repetition_penalty", 2)]:
        assert ollama(striver, repeat_penalty=3, **{name: value})["error"].startswith(f"`{name}`")


def test_ollama_s_default_options_are_taken(striver):
    sampling = {"temperature": 0.8, "top_k": 40, "top_p": 0.9, "min_p": 0.0, "typical_p": 1.0, "tfs_z": 1.0, "seed": -1, "stop": []}
    penalties = {"repeat_last_n": 64, "repeat_penalty": 1.1, "presence_penalty": 0.0, "frequency_penalty": 0.0, "penalize_newline": True}
    idle = {"mirostat": 0, "mirostat_tau": 5.0, "mirostat_eta": 0.1, "num_ctx": 2048, "num_keep": 4, "num_batch": 512, "num_gpu": -1, "use_mmap": True}
    assert len(ollama(striver, num_predict=128, **sampling, **penalties, **idle)["token_ids"]) == 128


def test_an_effort_reaches_the_template_in_every_api_and_in_the_reference(striver):
    fields = {"max_tokens": 4, "seed": 1, **LONG}
    expected = reference(HELLO, model=striver.folder, reasoning_effort="high", **fields)["digest"]
    assert expected != reference(HELLO, model=striver.folder, **fields)["digest"]
    for path, own in [
        ("chat/completions", {"messages": HELLO, "reasoning_effort": "high"}),
        ("responses", {"input": HELLO, "reasoning": {"effort": "high", "summary": "auto"}}),
        ("messages", {"messages": HELLO, "output_config": {"effort": "high"}}),
    ]:
        assert post(striver, f"/v1/{path}", **own, **fields)["digest"] == expected


def test_a_template_that_refuses_an_effort_gets_the_nearest_that_it_takes(tmp_path):
    picky = "{{ reasoning_effort if reasoning_effort in ['low', 'medium', 'xhigh'] else raise_exception('no such effort') }}"
    folder, fields = write_talker(tmp_path / "picky", picky + TEMPLATE), {"max_tokens": 4, "seed": 1, **LONG}
    digests = {effort: reference(HELLO, model=folder, reasoning_effort=effort, **fields)["digest"] for effort in ["low", "medium", "xhigh"]}
    assert len(set(digests.values())) == 3
    with Swarm(folder) as swarm:
        swarm.serve("0..8")
        gateway = swarm.gateway()
        for asked, taken in [("high", "xhigh"), ("max", "xhigh"), ("minimal", "low"), ("medium", "medium")]:
            for path, own in [
                ("chat/completions", {"messages": HELLO, "reasoning_effort": asked}),
                ("responses", {"input": HELLO, "reasoning": {"effort": asked}}),
                ("messages", {"messages": HELLO, "output_config": {"effort": asked}}),
            ]:
                assert post(gateway, f"/v1/{path}", **own, **fields)["digest"] == digests[taken]
        assert post(gateway, "/api/chat", messages=HELLO, think="high", stream=False, options={"num_predict": 1})["done"]
        assert "no such effort" in post(gateway, "/v1/chat/completions", messages=HELLO, reasoning_effort="heroic", **fields)["error"]["message"]


@pytest.mark.parametrize("family", SWITCHED)
def test_an_effort_turns_thoughts_on_or_off_where_a_template_has_only_a_switch(tmp_path, family):
    folder, fields = write_talker(tmp_path / family, SWITCHED[family]), {"max_tokens": 4, "seed": 1, **LONG}
    switch = lambda is_on: {"chat_template_kwargs": {"enable_thinking": is_on}}
    digests = {is_on: reference(HELLO, model=folder, **switch(is_on), **fields)["digest"] for is_on in [True, False]}
    assert digests[True] != digests[False]
    with Swarm(folder) as swarm:
        gateway = swarm.up("--peers 1")
        for effort, is_on in [("high", True), ("none", False)]:
            for path, own in [
                ("chat/completions", {"messages": HELLO, "reasoning_effort": effort}),
                ("responses", {"input": HELLO, "reasoning": {"effort": effort}}),
                ("messages", {"messages": HELLO, "output_config": {"effort": effort}}),
            ]:
                assert post(gateway, f"/v1/{path}", **own, **fields)["digest"] == digests[is_on]
                assert post(gateway, f"/v1/{path}", **own, **switch(not is_on), **fields)["digest"] == digests[not is_on]
            options = {"num_predict": 4, "seed": 1, **LONG}
            assert post(gateway, "/api/chat", messages=HELLO, think=effort, stream=False, options=options)["digest"] == digests[is_on]


def said(**fields):
    return {"messages": [*HELLO, {"role": "assistant", "content": "Hi", **fields}, *HELLO]}


@pytest.mark.parametrize(
    "path, name, fields",
    [
        ("chat/completions", "continue_final_message", {"continue_final_message": True}),
        ("messages", "continue_final_message", {"continue_final_message": True}),
        ("chat/completions", "continue_final_message", {"messages": said(tool_calls=[CALL])["messages"][:2], "continue_final_message": True}),
        ("chat/completions", "add_generation_prompt", {"messages": said()["messages"][:2], "continue_final_message": True, "add_generation_prompt": True}),
        ("chat/completions", "add_generation_prompt", {"chat_template_kwargs": {"add_generation_prompt": False}}),
        ("chat/completions", "function_call", said(function_call=CALL["function"])),
        ("chat/completions", "images", said(images=["aGk="])),
        ("chat/completions", "audio", said(audio={"id": "1"})),
        ("chat/completions", "prefix", said(prefix=True)),
        ("chat/completions", "repeat_last_n", {"repeat_last_n": 0}),
        ("chat/completions", "messages.toolCalls", said(toolCalls=[CALL])),
        ("chat/completions", "messages.parts", said(content=None, parts=[{"text": "Hi"}])),
        ("chat/completions", "messages.image_url", said(content=[{"type": "text", "text": "Hi", "image_url": "a.png"}])),
        ("chat/completions", "messages.args", said(tool_calls=[{"function": {"name": "f", "args": {"a": 1}}}])),
        ("chat/completions", "input_schema", {"tools": [{"name": "f", "input_schema": {"type": "object"}}]}),
        ("chat/completions", "parameters", {"tools": [{"function": {"name": "f"}, "parameters": {"type": "object"}}]}),
        ("chat/completions", "strict", {"tools": [{"name": "f", "strict": "true"}]}),
        ("responses", "tools.inputSchema", {"tools": [{"name": "f", "inputSchema": {"type": "object"}}]}),
        ("responses", "input.text", {"input": [{"role": "user", "text": "Hi"}]}),
        ("messages", "messages.tool_calls", said(tool_calls=[CALL])),
        ("messages", "tools.input_examples", {"tools": [{"name": "f", "input_schema": {}, "input_examples": [{"a": 1}]}]}),
        ("responses", "text.verbosity", {"text": {"verbosity": "lowest"}}),
        ("responses", "reasoning.max_tokens", {"reasoning": {"max_tokens": 5}}),
        ("responses", "text", {"text": "short"}),
        ("responses", "prompt", {"prompt": {"id": "pmpt_1"}}),
        ("responses", "include", {"include": ["message.output_text.logprobs"]}),
        ("messages", "thinking", {"thinking": False}),
        ("hidden_states", "layer", {"prompt": "a", "layer": 2}),
        ("embeddings", "normalize", {"normalize": False}),
    ],
)
def test_what_is_not_obeyed_is_refused_by_name(striver, path, name, fields):
    response = striver.post(path, **{"messages": HELLO, "input": "a", "max_tokens": 1, **fields})
    assert response.status == 400 and f"`{name}`" in json.load(response)["error"]["message"]


@pytest.mark.parametrize(
    "path, name, turn",
    [
        ("chat/completions", "messages.output", {"role": "tool", "tool_call_id": "1", "output": "42"}),
        ("chat/completions", "messages.output", {"role": "tool", "type": "function_call_output", "output": "42"}),
        ("chat/completions", "messages.arguments", {"role": "assistant", "tool_calls": [{"function": {"name": "f"}, "arguments": '{"a": 1}'}]}),
        ("chat/completions", "messages.args", {"role": "assistant", "tool_calls": [{"function": {"name": "f"}, "args": {"a": 1}}]}),
        ("responses", "input.content", {"type": "function_call_output", "call_id": "1", "content": "42"}),
        ("responses", "input.input", {"type": "function_call", "call_id": "1", "name": "f", "input": {"a": 1}}),
        ("messages", "messages.text", {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1", "text": "42"}]}),
    ],
)
def test_a_key_that_only_another_kind_of_object_has_is_not_dropped(striver, path, name, turn):
    response = striver.post(path, **{name.split(".")[0]: [*HELLO, turn]}, max_tokens=1)
    assert response.status == 400 and f"`{name}`" in json.load(response)["error"]["message"]


def test_such_a_key_is_named_where_the_object_lacks_nothing(striver):
    messages = [{"role": "user", "content": [{"type": "text", "text": "Hi", "content": "Ho"}], "output": "Ha"}]
    response = striver.post("chat/completions", messages=messages, max_tokens=1)
    assert (response.status, response.headers["ignored-fields"]) == (200, "messages.content, messages.output")


def test_what_a_tool_says_twice_is_named_or_refused(striver):
    schema, other = {"type": "object"}, {"type": "object", "required": ["a"]}
    function = {"name": "f", "description": "Opens", "parameters": schema}
    ask = lambda tool: striver.post("chat/completions", messages=HELLO, tools=[tool], max_tokens=1)
    assert "ignored-fields" not in ask({"function": function, **function}).headers
    response = ask({"function": function, "description": "Shuts", "parameters": other, "tools": [{"name": "g"}]})
    assert (response.status, response.headers["ignored-fields"]) == (200, "tools.description, tools.parameters, tools.tools")
    response = ask({"function": {**function, "input_schema": other}})
    assert response.status == 400 and "`tools.input_schema`" in json.load(response)["error"]["message"]


def anthropic(**turn):
    return {"messages": [*HELLO, {"role": "assistant", "content": "a", **turn}, *HELLO], "max_tokens": 1}


def responses(**result):
    items = [{"type": "function_call", "call_id": "1", **CALL["function"]}, {"type": "function_call_output", "call_id": "1", "output": "a", **result}]
    return {"input": [*HELLO, *items], "max_output_tokens": 1}


@pytest.mark.parametrize("path, body, name", [
    ("messages", anthropic(tool_name="f"), "messages.tool_name"),
    ("messages", anthropic(name="f"), "messages.name"),
    ("messages", anthropic(content=[{"type": "thinking", "thinking": "a", "data": "b"}]), "messages.data"),
    ("messages", {**anthropic(), "tools": [{"name": "f", "input_schema": {"type": "object"}, "function": {"name": "g"}}]}, "tools.function"),
    ("chat/completions", {**anthropic(), "tools": [{"function": {"name": "f", "function": {"name": "g"}}}]}, "tools.function"),
    ("responses", responses(namespace="n"), "input.namespace"),
    ("responses", responses(name="g"), "input.name"),
])
def test_a_key_that_only_a_neighbouring_object_reads_is_named(striver, path, body, name):
    response = striver.post(path, **body)
    assert (response.status, response.headers["ignored-fields"]) == (200, name)


def items(*more, **fields):
    return {"input": [*HELLO, *more, *HELLO], "max_output_tokens": 1, **fields}


SPACE = {"type": "namespace", "name": "n", "tools": [{"type": "function", "name": "f"}]}


@pytest.mark.parametrize("path, body, name", [
    ("chat/completions", anthropic(reasoning=[{"type": "text", "text": "b"}]), "messages.reasoning"),
    ("chat/completions", anthropic(reasoning_content="b", thinking="c"), "messages.thinking"),
    ("chat/completions", anthropic(reasoning_content="b", reasoning="b"), None),
    ("chat/completions", anthropic(role="tool", name="f", tool_name="f"), None),
    ("chat/completions", anthropic(name="f", tool_name="g"), "messages.name"),
    ("chat/completions", anthropic(tool_name=1), "messages.tool_name"),
    ("chat/completions", anthropic(tool_calls=[{**CALL, "name": "g"}]), "messages.name"),
    ("chat/completions", anthropic(tool_calls=[{**CALL, "name": "f"}]), None),
    ("chat/completions", {**anthropic(), "tools": [{"type": "function", "name": "g", "function": {"name": "f"}}]}, "tools.name"),
    ("responses", items({"type": "reasoning", "content": "b"}), "input.content"),
    ("responses", items({"type": "reasoning", "summary": ["b"]}), "input.summary"),
    ("responses", items({"type": "function_call", "call_id": "1", **CALL["function"], "namespace": ["n"]}), "input.namespace"),
    ("responses", items(tools=[{**SPACE, "parameters": {"type": "object"}}]), "tools.parameters"),
    ("responses", items(tools=[{**SPACE, "description": ["b"]}]), "tools.description"),
    ("responses", items(tools=[{"type": "function", "name": "f", "external_web_access": True}]), "tools.external_web_access"),
])
def test_a_known_key_that_goes_unread_for_its_form_or_for_another_is_named(striver, path, body, name):
    response = striver.post(path, **body)
    assert (response.status, response.headers["ignored-fields"]) == (200, name)


def test_a_result_within_a_result_is_refused(striver):
    result = lambda *content: {"type": "tool_result", "tool_use_id": "1", "content": content}
    text = {"type": "text", "text": "a"}
    response = striver.post("messages", messages=[{"role": "user", "content": [result(result(text), text)]}], max_tokens=1)
    assert response.status == 400 and "tool_result" in json.load(response)["error"]["message"]


def test_a_result_s_tool_name_is_read_in_a_chat_too(tmp_path):
    with Swarm(write_talker(tmp_path / "model", "{% for m in messages %}{{ m.name }}{{ m.content }}{% endfor %}")) as swarm:
        swarm.serve("0..8")
        gateway = swarm.gateway()
        tokens = lambda **key: post(gateway, "/tokenize", messages=[*HELLO, {"role": "tool", "content": "a", **key}])["tokens"]
        assert tokens(tool_name="f") == tokens(name="f") != tokens()


def test_empty_fields_of_a_message_pass_and_unknown_nested_fields_are_named(striver):
    empty = said(function_call=None, audio=None, refusal=None, images=[], annotations=[], prefix=False)
    assert striver.post("chat/completions", max_tokens=1, **empty).status == 200
    response = striver.post("responses", input="a", max_tokens=1, text={"verbosity": "medium", "colour": "red"})
    assert response.status == 200 and "text.colour" in response.headers["ignored-fields"]


def test_unknown_keys_inside_messages_and_tools_are_named(striver):
    messages = [{"role": "user", "content": [{"type": "text", "text": "Hi", "cache_control": {"type": "ephemeral"}}], "parts": ["Hi"], "_id": "1"}]
    response = striver.post("chat/completions", messages=messages, tools=[{"function": {"name": "f", "colour": "red"}}], max_tokens=1)
    assert (response.status, response.headers["ignored-fields"]) == (200, "messages._id, messages.cache_control, messages.parts, tools.colour")


def test_the_model_is_shown_that_a_tool_failed_and_what_a_namespace_is_for(striver):
    def with_result(**more):
        turns = [{"type": "tool_use", "id": "1", "name": "f", "input": {}}, {"type": "tool_result", "tool_use_id": "1", "content": "a", **more}]
        messages = [*HELLO, *({"role": role, "content": [turn]} for role, turn in zip(["assistant", "user"], turns))]
        return post(striver, "/v1/messages/count_tokens", messages=messages)["input_tokens"]

    def with_namespace(about):
        tools = [{"type": "namespace", "name": "n", "description": about, "tools": [{"type": "function", "name": "f"}]}]
        return post(striver, "/v1/responses", input="a", tools=tools, max_tokens=1)["usage"]["input_tokens"]

    assert with_result(is_error=True) > with_result(is_error=False) == with_result()
    assert with_namespace("doors") == with_namespace("") + len("doors")


def test_ollama_continues_a_last_message_from_the_assistant(striver):
    messages, options = said()["messages"][:2], {"num_predict": 4, "temperature": 0}
    answer = post(striver, "/api/chat", messages=messages, stream=False, options=options)
    assert answer["digest"] == reference(messages, 4, striver.folder, continue_final_message=True)["digest"]


@pytest.mark.parametrize("add, positions", [(True, 4), (False, 3)])
def test_the_start_token_is_left_out_wherever_that_is_asked(striver, add, positions):
    client, option = Client(striver.url), {"add_special_tokens": add}
    assert len(client.hidden_states("abc", 0, **option)) == len(client.score("abc", **option)) + 1 == positions
    assert f"({positions}, ".encode() in striver.post("hidden_states", prompt="abc", **option).read(128)
    assert ollama_raw(striver, **option) == post(striver, "/tokenize", content="abc", **option)["count"] == positions
    assert len(client.tokenize("abc", **option)) == positions


def ollama_raw(gateway, **fields):
    return post(gateway, "/api/generate", prompt="abc", raw=True, stream=False, num_predict=1, **fields)["prompt_eval_count"]


def test_a_whole_number_may_have_a_point(striver):
    def answers(four):
        fields = {"max_tokens": four, "top_k": four, "seed": four, **LONG}
        return [
            post(striver, "/v1/chat/completions", messages=HELLO, **fields).get("choices"),
            post(striver, "/v1/completions", prompt=[four, 5], n=four, **fields).get("choices"),
            ollama(striver, num_predict=four, top_k=four, seed=four).get("digest"),
        ]

    assert answers(4.0) == answers(4) and all(answers(4))
    assert answers(4.5) == [None] * 3


def test_answers_have_all_that_the_libraries_types_and_codex_require(striver):
    response = striver.openai.responses.create(model=str(striver.openai.models.list().data[0].id), input="Hi", max_output_tokens=4)
    assert type(response).model_validate(response.to_dict()).usage.input_tokens_details.to_dict()["cache_write_tokens"] == 0
    refusal = request(f"{striver.url}/v1/responses/{response.id}?stream=true")
    assert (refusal.status, json.load(refusal)["error"]["param"]) == (400, "stream")
    [model] = striver.anthropic.models.list().data
    type(model).model_validate(model.to_dict())
    assert [*map(int, json.load(request(f"{striver.url}/api/version"))["version"].split("."))] >= [0, 13, 4]


@pytest.mark.parametrize("path, own", [("generate", "prompt"), ("chat", "messages"), ("embed", "input"), ("embeddings", "prompt")])
def test_ollama_s_paths_take_no_other_path_s_text_for_a_wish_to_load_the_model(striver, path, own):
    assert "error" not in post(striver, f"/api/{path}", keep_alive=0)
    for name, value in {"prompt": "a", "input": "a", "messages": HELLO}.items():
        if name != own:
            assert post(striver, f"/api/{path}", **{name: value})["error"].startswith(f"`{name}`")
