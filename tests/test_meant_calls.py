"""A caller gets the calls that the model meant, and none before it has been checked."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Swarm, reference
from scripted import END, GO, Scripted, in_json, object_of, tool

RUN = [tool("run", object_of(command={"type": "string"}))]
DRAFT, MEANT = in_json("run", {"command": "rm -r build"}), in_json("run", {"command": "ls build"})
DEMANDS = [
    {"tool_choice": {"type": "function", "function": {"name": "run"}}},
    {"tool_choice": "required"},
    {"tool_choice": "required", "parallel_tool_calls": False},
    {"response_format": {"type": "json_object"}},
]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    model = Scripted(tmp_path_factory.mktemp("scripted") / "model", words=['"}', '"}\n', '"}}\n', '",\n\n\n', " or"])
    with Swarm(model.folder) as swarm:
        swarm.serve("0..1")
        model.gateway = swarm.gateway()
        yield model


def arguments_of(choice):
    return [json.loads(call["function"]["arguments"]) for call in choice["message"].get("tool_calls", [])]


@pytest.mark.parametrize("demand", DEMANDS, ids=str)
def test_a_draft_in_the_thoughts_is_no_call(model, demand):
    thoughts = f"I could write {DRAFT} No, I must look first."
    choice = model.chat(f"<think>\n{thoughts}\n</think>\n\n{MEANT}", tools=RUN, **demand)
    assert (choice["message"]["reasoning_content"], arguments_of(choice)) == (thoughts, [{"command": "ls build"}])
    assert "overruled_tokens" not in choice


@pytest.mark.parametrize("demand", DEMANDS, ids=str)
def test_thoughts_in_which_the_model_wants_to_end_are_closed_for_it(model, demand):
    thoughts = f"<think>Not {DRAFT} then."
    choice = model.chat([thoughts, (END, "x"), MEANT], tools=RUN, **demand)
    assert model.spell(choice["token_ids"]) == f"{thoughts}</think>{MEANT}"
    assert (arguments_of(choice), choice["overruled_tokens"]) == ([{"command": "ls build"}], [len(model.ids(thoughts))])


def custom(syntax, definition):
    return [{"type": "custom", "name": "f", "format": {"type": "grammar", "syntax": syntax, "definition": definition}}]


def streamed(model, path, script, **body):
    lines = model.gateway.post(path, **model.request(script, path, stream=True, **body))
    return [json.loads(line.removeprefix(b"data: ")) for line in lines if line.startswith(b"data: {")]


SUMS = custom("lark", 'start: sum\nsum: NUMBER | "(" sum "+" sum ")"\nNUMBER: /[0-9]+/')
SUM, NO_SUM = in_json("f", {"input": "(1+2)"}), in_json("f", {"input": "no sum"})


@pytest.mark.parametrize("calls, done", [([SUM, SUM], 2), ([NO_SUM, SUM], 0), ([SUM, NO_SUM, SUM], 1)])
def test_a_stream_finishes_no_call_that_breaks_its_grammar(model, calls, done):
    events = streamed(model, "responses", "\n".join(calls), tools=SUMS)
    assert [event["item"]["input"] for event in events if event["type"] == "response.output_item.done"] == ["(1+2)"] * done
    assert events[-1]["type"] == ("response.failed" if NO_SUM in calls else "response.completed")
    assert "no sum" not in json.dumps(events)


@pytest.mark.parametrize("script", [f"{NO_SUM}\n{SUM[:-20]}", NO_SUM.removesuffix("</tool_call>")])
def test_a_whole_call_is_checked_though_the_limit_cuts_the_answer(model, script):
    body = model.request(script, "responses", tools=SUMS, max_tokens=len(model.ids(script)))
    assert json.load(model.gateway.post("responses", **body))["error"]["code"] == "schema_not_followed"


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize(
    "pattern, text, wrong",
    [
        (r"^[\w-\.]+@([\w-]+\.)+[\w-]{2,4}$", "a.b-c@d.org", "a,b@d.org"),
        (r"^[\w-_]+$", "a-b", "a^b"),
        (r"^[+-\d]+$", "+15-", "1,5"),
        (r"^[.-\w]+$", "v1.5-a", "v/5"),
        (r"^[\d-\s]+$", "1 2-3", "1.2"),
        (r"^\<b\>\\w-$", "<b>\\w-", "b\\w-"),
    ],
)
def test_a_pattern_means_what_it_does_in_javascript(model, pattern, text, wrong, strict):
    tools = [tool("run", object_of(it={"type": "string", "pattern": pattern}), strict=strict)]
    choice = model.chat(in_json("run", {"it": text}), tools=tools)
    assert arguments_of(choice) == [{"it": text}] and "overruled_tokens" not in choice
    assert model.chat(in_json("run", {"it": wrong}), tools=tools, max_tokens=60)["overruled_tokens"]


def test_a_schema_that_no_answer_could_be_checked_against_is_refused_when_it_comes(model):
    # The grammar never reads a definition that nothing refers to, or the items of a number.
    schema = object_of(it={"type": "integer", "items": {"type": "string", "pattern": "[b-a]"}}) | {"$defs": {"it": {"type": "nothing"}}}
    answer = model.gateway.post("chat/completions", messages=GO, tools=[tool("run", schema, strict=True)], max_tokens=1)
    assert answer.status == 400 and "cannot be enforced" in json.load(answer)["error"]["message"]


@pytest.mark.parametrize(
    "regex",
    [
        r"SELECT\b[a-z ]{1,9}",
        r"(?m)^SELECT [a-z ]{1,9}$",
        r"(?:SELECT [a-z]{1,9}(?:;|$))+",
        r"(?!DROP)[A-Za-z ]{1,20}",
        r"(?x) SELECT \b \s [a-z]+  # no other",
    ],
)
def test_a_regex_that_sampling_cannot_follow_is_checked(model, regex):
    def answer(text):
        body = model.request(in_json("f", {"input": text}), "responses", tools=custom("regex", regex))
        return json.load(model.gateway.post("responses", **body))

    assert answer("SELECT name")["output"][0]["input"] == "SELECT name"
    assert answer("DROP TABLE users")["error"]["code"] == "schema_not_followed"


@pytest.mark.parametrize("syntax, definition", [("regex", "(a"), ("regex", "a)|(b"), ("lark", "no Lark at all"), ("gbnf", 'root ::= "a"')])
def test_a_grammar_that_cannot_be_read_is_refused_when_it_comes(model, syntax, definition):
    answer = model.gateway.post("responses", input="Go.", tools=custom(syntax, definition), max_output_tokens=1)
    assert (answer.status, json.load(answer)["error"]["param"]) == (400, "tools")


def test_a_stream_gives_no_token_that_is_taken_back(model):
    form = {"type": "json_schema", "schema": {"type": "array", "items": {"type": "integer", "multipleOf": 100}}}
    # Each number is drawn again from its third digit, and the last loses its fraction.
    body = model.request("[1918,2345,700.5]", response_format=form, afterwards=("]", END), logprobs=True)
    lines = model.gateway.post("chat/completions", **body, stream=True)
    parts = [json.loads(line.removeprefix(b"data: "))["choices"][0] for line in lines if line.startswith(b"data: {")]
    text, tokens = "".join(part["delta"].get("content") or "" for part in parts), [id for part in parts for id in part.get("token_ids", [])]
    assert json.loads(text) == [1900, 2300, 700] and text == model.spell(tokens)
    alone = reference(body.pop("messages"), model=model.folder, **body)
    assert (alone["tokens"], alone["digest"], alone["overruled_tokens"]) == (tokens, parts[-1]["digest"], parts[-1]["overruled_tokens"])
    assert reference(GO, model=model.folder, claimed=tokens, **body) == alone


@pytest.mark.parametrize(
    "schema, script",
    [
        (object_of(city={"type": "string"}), ['{"city": "Oslo', ('"}\n', " or")]),
        ({"type": "integer"}, ["42", ("\n", "0")]),
        ({"type": "integer", "maximum": 10**7}, ["1500e3", ("\n", "0")]),
    ],
)
def test_blank_space_may_follow_a_json_answer(model, schema, script):
    choice = model.chat(script, response_format={"type": "json_schema", "schema": schema})
    assert (choice["message"]["content"], choice["finish_reason"]) == (script[0] + script[1][0], "stop")
    assert "overruled_tokens" not in choice


def test_a_token_with_too_much_blank_space_loses_only_that(model):
    choice = model.chat(['["Oslo', ('",\n\n\n', " or"), ",1]"], response_format={"type": "json_schema", "schema": {"type": "array"}})
    assert json.loads(choice["message"]["content"]) == ["Oslo", 1]


def test_a_model_that_wants_words_after_its_call_is_not_led_into_another(model):
    choice = model.chat([f"{MEANT}\n", ("D", "<tool_call>"), DRAFT.removeprefix("<tool_call>")], tools=RUN)
    assert (arguments_of(choice), choice["finish_reason"]) == ([{"command": "ls build"}], "tool_calls")


UUID4 = "9b2e4c1a-7f3d-4e8b-a5c6-0d1f2a3b4c5d"


@pytest.mark.parametrize(
    "schema, right, wrong",
    [
        *(({"type": "string", "format": name}, "a b/c", 1) for name in ["path", "binary", "password"]),
        ({"type": "string", "format": "uuid4"}, UUID4, UUID4.replace("-4e", "-1e")),
        ({"type": "string", "nullable": True}, None, 1),
        ({"type": ["integer"], "nullable": True}, None, "a"),
        ({"oneOf": [{"type": "string", "nullable": True}, {"type": "integer", "nullable": True}]}, None, True),
        ({"oneOf": [{"type": "string", "nullable": True}, {"type": "null"}]}, None, True),
    ],
    ids=str,
)
def test_the_words_of_pydantic_and_openapi_are_understood(model, schema, right, wrong):
    form = {"type": "json_schema", "schema": object_of(it=schema)}
    choice = model.chat(json.dumps({"it": right}), response_format=form)
    assert json.loads(choice["message"]["content"]) == {"it": right} and "overruled_tokens" not in choice
    assert model.chat(json.dumps({"it": wrong}), response_format=form, max_tokens=50)["overruled_tokens"]


def test_an_answer_that_goes_back_keeps_its_turn(model):
    body = model.request("[2.5,3.5]", response_format={"type": "json_schema", "schema": {"type": "array", "items": {"type": "integer"}}}, afterwards=("]", END))
    # A key's sessions are counted as they come through the line.
    before = model.gateway.metric("key_sessions_total anyone")
    assert json.load(model.gateway.post("chat/completions", **body))["choices"][0]["overruled_tokens"]
    assert model.gateway.metric("key_sessions_total anyone") == before + 1


# Who gets the room is a race, so this may pass.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/grammar-a-number-drawn-again-loses-its-room.md")
def test_an_answer_that_goes_back_keeps_its_room_in_a_full_swarm(tmp_path):
    model = Scripted(tmp_path / "model")
    with Swarm(model.folder) as swarm, ThreadPoolExecutor() as pool:
        swarm.serve("0..1", "--position-ms 10 --cache-positions 1024")
        model.gateway = swarm.gateway()
        form = {"type": "json_schema", "schema": object_of(s={"type": "string"}, n={"type": "integer"})}
        body = model.request(['{"s": "' + "x" * 350 + '", "n": 2', (".", "}"), "5}"], response_format=form, stream=True)
        older = model.gateway.post("chat/completions", **body)
        older.readline()
        newer = pool.submit(lambda: model.gateway.post(prompt="a", max_tokens=950, ignore_eos=True, stream=True).read())
        older.read()
        # The newer can only begin once the older has ended, and takes twice as long.
        assert not (newer.done() and b"[DONE]" in newer.result()) and model.gateway.metric("gateway_tokens_total") < 950
