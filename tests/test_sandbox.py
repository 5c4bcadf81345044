"""Templates, tokenizers and grammars run in child processes. What they cost ends a request, and never its gateway."""

import http.client
import json
import os
import resource
import select
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from harness import ENVIRONMENT, PATIENCE, RELAY, Swarm, reference, request, until
from talker import END, LONG_TOKENS, write_talker
from test_limits import HELLO, form, refusal

TREES = "{% set n = namespace(a=[1], b=[1]) %}{% for _ in range(60) %}{% set n.a = [n.a, n.a] %}{% set n.b = [n.b, n.b] %}{% endfor %}"
HOSTILE_TEMPLATES = {
    "overflow": "{% set n = namespace(a=1) %}{% set n.a = n %}{{ n }}",
    "compare": TREES + "{{ n.a == n.b }}",
    "double": "{% set n = namespace(a='a') %}{% for _ in range(33) %}{% set n.a = n.a ~ n.a %}{% endfor %}",
}
LONG = 248
BYTE_LEVEL = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
# As gpt-oss's does, it looks through all later messages at each call.
LOOKS_AHEAD = """{% for m in messages %}{% if m.tool_calls %}{% for later in messages[loop.index:] %}
{%- if later.role == "assistant" and not later.tool_calls %}!{% endif %}{% endfor %}
{%- for call in m.tool_calls %}<|call|>{{ call.function | tojson }};{% endfor %}{% endif %}{{ m.content }}<|end|>{% endfor %}"""


@pytest.fixture(scope="module")
def moody(tmp_path_factory):
    """A gateway whose model turns hostile when the template's variable `mood`, or a letter of the text, says so."""
    moods = "".join(f"{{% if mood == '{mood}' %}}{source}{{% endif %}}" for mood, source in HOSTILE_TEMPLATES.items())
    folder = write_talker(tmp_path_factory.mktemp("models") / "moody", moods + "{{ note }}" + LOOKS_AHEAD)
    tokenizer = json.loads((folder / "tokenizer.json").read_text())
    steps = [{"type": "Replace", "pattern": {"String": "^"}, "content": "^^"}] * 26
    tokenizer["model"]["vocab"]["z" * 4000] = tokenizer["model"]["vocab"].pop(LONG_TOKENS[LONG])
    (folder / "tokenizer.json").write_text(json.dumps(tokenizer | {"normalizer": {"type": "Sequence", "normalizers": steps}}))
    with Swarm(folder) as swarm:
        swarm.serve("0..8")
        yield swarm.gateway()


def tokenize(gateway, **body):
    return request(f"{gateway.url}/tokenize", "POST", body)


def peak_megabytes(gateway):
    status = Path(f"/proc/{gateway.child.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1000


def sandboxes(gateway, service):
    def is_one(process):
        try:
            is_child = f"PPid:\t{gateway.child.pid}\n" in (process / "status").read_text()
            return is_child and (process / "cmdline").read_text().endswith(f"{service}\0")
        except OSError:
            return False

    return [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_one(process)]


def has_ended(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


def cpu_seconds(pid):
    try:
        ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    except OSError:
        return 0
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def calls(count, name="f"):
    pair = [{"role": "assistant", "tool_calls": [{"id": "a", "function": {"name": name}}]}, {"role": "tool", "tool_call_id": "a"}]
    return HELLO + pair * count


@pytest.mark.parametrize("mood", HOSTILE_TEMPLATES)
def test_a_hostile_template_fails_only_its_request(moody, mood):
    assert refusal(tokenize(moody, messages=HELLO, chat_template_kwargs={"mood": mood})) == (400, "bad_input", "messages")
    assert moody.post("chat/completions", messages=HELLO, max_tokens=1).status == 200
    assert peak_megabytes(moody) < 300


def test_a_hostile_tokenizer_fails_only_its_request(moody):
    response = tokenize(moody, prompt="^")
    assert response.status == 400 and "tokenizer" in response.read().decode()
    assert json.load(tokenize(moody, prompt="a", add_special_tokens=False))["tokens"] == [97]
    assert peak_megabytes(moody) < 300


@pytest.mark.parametrize(
    "change, problem",
    [
        ({"normalizer": {"type": "Prepend", "prepend": ""}, "pre_tokenizer": BYTE_LEVEL}, "the model's tokenizer fails"),
        ({"model": {"type": "BPE", "vocab": {"a" * 100_000: 0}, "merges": []}}, "token 0 has over"),
    ],
)
def test_a_tokenizer_that_panics_or_has_a_huge_token_gives_an_error(tmp_path, change, problem):
    file = write_talker(tmp_path / "model") / "tokenizer.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | change))
    command, question = [RELAY, "reference", "--model", file.parent], json.dumps({"prompt": "Hello é", "max_tokens": 1})
    done = subprocess.run(command, input=question, capture_output=True, text=True, env=ENVIRONMENT, timeout=PATIENCE)
    assert done.returncode in (1, 2) and problem in done.stderr


def test_a_huge_template_is_refused(tmp_path):
    command = [RELAY, "reference", "--model", write_talker(tmp_path / "model", "{#" + "a" * 2**20 + "#}")]
    question = json.dumps({"prompt": "a", "max_tokens": 1})
    done = subprocess.run(command, input=question, capture_output=True, text=True, env=ENVIRONMENT, timeout=PATIENCE)
    assert done.returncode in (1, 2) and "chat template has over" in done.stderr


def test_copies_of_a_template_that_nobody_reads_are_charged(tmp_path):
    # Each of its letters takes six bytes in JSON.
    with Swarm(write_talker(tmp_path / "model", "\x01" * 1_000_000)) as swarm, ExitStack() as unread:
        swarm.serve("0..8")
        url = f"{swarm.gateway().url}/tokenizer_info"
        statuses = [unread.enter_context(request(url)).status for _ in range(100)]
        assert (statuses[0], statuses[-1]) == (200, 503)
        unread.close()
        until(lambda: request(url).status == 200)


def test_a_models_long_tokens_are_charged_by_their_length(moody):
    assert refusal(moody.post(prompt=[LONG] * 1000, echo=True, n=8, max_tokens=1)) == (400, "too_large", None)
    chat = {"messages": HELLO, "logit_bias": {LONG: 100}, "logprobs": True, "max_tokens": 100, "n": 8}
    assert refusal(moody.post("chat/completions", **chat)) == (400, "too_large", None)


@pytest.mark.parametrize("path, stream", [("v1/responses", True), ("v1/messages", True), ("api/chat", True), ("v1/chat/completions", False)])
def test_what_a_running_answer_keeps_is_charged_and_newcomers_are_refused_for_it(tmp_path, path, stream):
    file = write_talker(tmp_path / "model") / "tokenizer.json"
    file.write_text(file.read_text().replace(json.dumps(LONG_TOKENS[LONG]), json.dumps("z" * 4000)))
    with Swarm(file.parent) as swarm, ThreadPoolExecutor(1) as pool:
        peer = swarm.serve("0..8", "--step-ms 0.2")
        gateway = swarm.gateway()
        body = {"input" if "responses" in path else "messages": HELLO, "stream": stream, "logit_bias": {LONG: 100}, "max_tokens": 4000}
        ask = lambda **more: request(f"{gateway.url}/{path}", "POST", body | more)
        running = pool.submit(lambda: ask(max_tokens=20_000).read(100_000_000))
        until(lambda: gateway.metric("gateway_tokens_total") > 1200)
        peer.child.send_signal(signal.SIGSTOP)
        try:
            refused = ask()
        finally:
            peer.child.send_signal(signal.SIGCONT)
        assert refused.status == 503 and b"no memory left" in refused.read()
        assert ask(max_tokens=10).status == 200
        # At last it is too large by itself.
        assert len(running.result()) < 100_000_000 and b"too_large" in running.result()[-20_000_000:]
        until(lambda: ask(max_tokens=2000, logit_bias={END: 100}).status == 200)


def test_a_long_agents_conversation_is_rendered_and_a_far_longer_one_is_called_too_long(moody):
    assert refusal(tokenize(moody, messages=calls(800))) == (200, None, None)
    too_long = tokenize(moody, messages=calls(60), chat_template_kwargs={"mood": "double"})
    assert refusal(too_long) == (400, "context_length_exceeded", "messages")


def test_a_prompt_is_measured_after_its_template_has_enlarged_it(talker):
    escapes = [{"name": "f", "description": "\x01" * 100_000}]
    assert refusal(tokenize(talker, messages=HELLO, tools=escapes)) == (400, "context_length_exceeded", "messages")
    assert refusal(tokenize(talker, messages=calls(1, " " * 129))) == (400, "bad_input", "messages")


def test_many_short_texts_are_counted_in_few_calls_of_the_tokenizer(talker):
    def waits():
        tasks = [task for pid in sandboxes(talker, "tokenizer") for task in Path(f"/proc/{pid}/task").iterdir()]
        return sum(int((task / "status").read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0]) for task in tasks)

    before = waits()
    assert refusal(tokenize(talker, messages=[{"role": "u"}] * 120_000)) == (400, "context_length_exceeded", "messages")
    assert waits() - before < 10_000


def only_for_the_grammar(pattern):
    """The validator would refuse such a pattern at once. In this draft it reads nothing beside a `$ref`."""
    string = {"$schema": "http://json-schema.org/draft-07/schema#", "$ref": "#/definitions/it", "definitions": {"it": {"type": "string"}}}
    return form(string | {"pattern": pattern})


@pytest.mark.parametrize("parts", [10000, 14000])
def test_a_pattern_that_explodes_in_mid_answer_fails_only_its_request(moody, parts):
    pattern = "^xyz" + "".join(" {0,%d}" % most for most in range(2, parts)) + "$"
    response = moody.post(prompt="a", response_format=only_for_the_grammar(pattern), max_tokens=8, n=2, seed=1)
    assert response.status == 400 and "cannot go on" in response.read().decode()
    assert moody.post(prompt="a", response_format=form({"type": "integer"}), max_tokens=2).status == 200
    assert peak_megabytes(moody) < 300


def test_answers_go_on_exactly_while_a_neighbours_grammar_takes_seconds(talker_folder):
    # With a longer one, the lexer runs out of fuel before its slow step.
    pattern = "^xyz" + "".join(" {0,%d}" % most for most in range(2, 10000)) + "$"
    array = form({"type": "array", "items": {"type": "integer", "minimum": 0, "maximum": 99}, "minItems": 1000})
    settings = [{"response_format": array, "seed": seed, "temperature": 1} for seed in range(4)]
    with Swarm(talker_folder) as swarm, ThreadPoolExecutor(5) as pool:
        swarm.serve("0..8", "--step-ms 1")
        gateway = swarm.gateway()
        # Each has a process to itself, so the newcomer must share one.
        streams = [gateway.post(prompt=[1], max_tokens=500, stream=True, **own) for own in settings]
        hostile = pool.submit(gateway.post, prompt="a", response_format=only_for_the_grammar(pattern), max_tokens=8, seed=1)
        [slow] = until(lambda: [pid for pid in sandboxes(gateway, "grammars") if cpu_seconds(pid) > 1])
        os.kill(slow, signal.SIGSTOP)
        try:
            for stream, own in zip(streams, settings):
                lines = pool.submit(stream.readlines).result(PATIENCE)
                chunks = [json.loads(line[6:]) for line in lines if line.startswith(b"data: {")]
                tokens = [token for chunk in chunks for token in chunk["choices"][0]["token_ids"]]
                assert tokens == reference([1], 500, talker_folder, **own)["tokens"]
        finally:
            os.kill(slow, signal.SIGKILL)
        assert hostile.result().status == 400


def test_an_answer_goes_on_exactly_when_its_sandboxes_are_killed(talker):
    item = {"type": "string", "pattern": "^[a-f]{3}[0-9]{1,4}$"}
    settings = {"response_format": form({"type": "array", "items": item, "minItems": 1000}), "seed": 1, "temperature": 1}
    response, tokens = talker.post(prompt=[1], max_tokens=900, stream=True, **settings), []
    for line in filter(lambda line: line.startswith(b"data: {"), response):
        tokens += json.loads(line[6:])["choices"][0]["token_ids"]
        if len(tokens) == 300:
            victims = sandboxes(talker, "grammars") + sandboxes(talker, "tokenizer")
            assert len(victims) >= 2
            for victim in victims:
                os.kill(victim, signal.SIGKILL)
    assert tokens == reference([1], 900, talker.folder, **settings)["tokens"]
    until(lambda: all(map(has_ended, victims)))
    assert tokenize(talker, prompt="a").status == 200


def test_a_modest_answer_outlives_any_number_of_sandboxes_that_end_during_its_steps(talker):
    item = {"type": "string", "pattern": "^[a-f]{3}[0-9]{1,4}$"}
    settings = {"response_format": form({"type": "array", "items": item, "minItems": 1000}), "seed": 2, "temperature": 1}
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(lambda: json.load(talker.post(prompt=[1], max_tokens=2500, **settings)))
        count = talker.metric("gateway_tokens_total")
        for _ in range(5):
            until(lambda: answer.done() or talker.metric("gateway_tokens_total") > count + 20)
            victims = sandboxes(talker, "grammars")
            for victim in victims:
                os.kill(victim, signal.SIGSTOP)
            # The pause only makes it likely that a step is waiting for its victim.
            time.sleep(0.1)
            count = talker.metric("gateway_tokens_total")
            for victim in victims:
                os.kill(victim, signal.SIGKILL)
    assert "error" not in answer.result()
    assert answer.result()["choices"][0]["token_ids"] == reference([1], 2500, talker.folder, **settings)["tokens"]


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM])
def test_a_request_is_not_blamed_for_a_child_that_somebody_killed(talker, ending):
    expected = shown(talker, messages=HELLO)
    with ThreadPoolExecutor() as pool:
        victims = [pid for pid in sandboxes(talker, "template") if not has_ended(pid)]
        for victim in victims:
            os.kill(victim, signal.SIGSTOP)
        until(lambda: all(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T" for pid in victims))
        answer = pool.submit(shown, talker, messages=HELLO)
        until(lambda: any(map(has_unread_call, victims)))
        for victim in victims:
            os.kill(victim, ending)
            with suppress(ProcessLookupError):
                os.kill(victim, signal.SIGCONT)
        assert answer.result() == expected


def has_unread_call(pid):
    pipe = os.open(f"/proc/{pid}/fd/0", os.O_RDONLY | os.O_NONBLOCK)
    try:
        return bool(select.select([pipe], [], [], 0)[0])
    finally:
        os.close(pipe)


def test_a_prompt_is_the_same_or_refused_when_processes_start_only_now_and_then(talker_folder):
    with Swarm(talker_folder) as swarm, ThreadPoolExecutor() as pool:
        swarm.serve("0..8")
        gateway, answers = swarm.gateway(), []
        pid, connection = gateway.child.pid, http.client.HTTPConnection(gateway.url.removeprefix("http://"), timeout=PATIENCE)
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)

        def ask():
            connection.request("POST", "/tokenize", json.dumps({"messages": calls(1)}))
            response = connection.getresponse()
            return response.status, json.load(response).get("tokens")

        expected = ask()
        for _ in range(40):
            for victim in sandboxes(gateway, "template"):
                os.kill(victim, signal.SIGKILL)
                until(lambda: has_ended(victim))
            answer = pool.submit(ask)
            while not answer.done():
                # With so few file descriptors it has no pipes for a child, and yet one that inherits the limit can start.
                for most in (8, limits[0]):
                    resource.prlimit(pid, resource.RLIMIT_NOFILE, (most, limits[1]))
                    time.sleep(0.0001)
            answers.append(answer.result())
        connection.close()
    assert expected[0] == 200 and [answer for answer in answers if answer not in (expected, (503, None))] == []


def test_only_two_children_at_a_time_take_much_memory_for_a_prompt_and_the_others_wait(tmp_path):
    hoard = "{% set n = namespace(a=[]) %}{% for i in range(1300) %}{% set n.a = [n.a, i ~ 'x' * 100000] %}{% endfor %}{% set kept = n.a %}"
    template = f"{hoard}{{% if endless %}}{HOSTILE_TEMPLATES['compare']}{{% endif %}}{LOOKS_AHEAD}"

    def is_large(pid):
        # One that is over its limit is ended in a moment, and well before it has had this much time.
        with suppress(OSError):
            return cpu_seconds(pid) > 1 and int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() > 100e6

    with Swarm(write_talker(tmp_path / "model", template)) as swarm, ThreadPoolExecutor(4) as pool:
        swarm.serve("0..8")
        gateway, most = swarm.gateway(), 0
        answers = [pool.submit(tokenize, gateway, messages=HELLO, chat_template_kwargs={"endless": True}) for _ in range(4)]
        while not all(answer.done() for answer in answers):
            most = max(most, sum(1 for pid in sandboxes(gateway, "template") if is_large(pid)))
            time.sleep(0.05)
        assert 1 <= most <= 2 and [answer.result().status for answer in answers] == [400] * 4
        assert list(pool.map(lambda _: shown(gateway, messages=HELLO), range(4))) == ["Hello<|end|>"] * 4


def test_a_busy_sandbox_ends_with_its_gateway(tmp_path):
    with Swarm(write_talker(tmp_path / "model", HOSTILE_TEMPLATES["compare"])) as swarm:
        swarm.serve("0..8")
        gateway = swarm.gateway()
        # So many messages may take longer than a test waits.
        connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"))
        connection.request("POST", "/tokenize", json.dumps({"messages": HELLO * 9000}))
        until(lambda: any(cpu_seconds(pid) > 1 for pid in sandboxes(gateway, "template")))
        orphans = sandboxes(gateway, "template")
        gateway.child.kill()
        until(lambda: all(map(has_ended, orphans)))
        connection.close()


def test_a_conversation_that_takes_minutes_holds_up_no_other_request_and_a_slow_one_is_still_rendered(tmp_path):
    slow = "{% for _ in range(rounds | default(0)) %}{% for _ in range(1000) %}{{ '' if 'b' in long }}{% endfor %}{% endfor %}"
    template = f"{{% if endless %}}{HOSTILE_TEMPLATES['compare']}{{% endif %}}{slow}{{{{ note }}}}{LOOKS_AHEAD}"
    with Swarm(write_talker(tmp_path / "model", template)) as swarm, ThreadPoolExecutor() as pool:
        swarm.serve("0..8")
        gateway = swarm.gateway()
        expected = shown(gateway, messages=HELLO * 9000, chat_template_kwargs={"note": NUMBER})

        connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"))
        connection.request("POST", "/tokenize", json.dumps({"messages": HELLO * 9000, "chat_template_kwargs": {"endless": True}}))
        [endless] = until(lambda: [pid for pid in sandboxes(gateway, "template") if cpu_seconds(pid) > 5])
        os.kill(endless, signal.SIGSTOP)
        try:
            assert shown(gateway, messages=HELLO * 9000, chat_template_kwargs={"note": NUMBER}) == expected
        finally:
            # It crashes. One that is killed would be tried again.
            os.kill(endless, signal.SIGUSR1)
            os.kill(endless, signal.SIGCONT)
        assert refusal(connection.getresponse()) == (400, "context_length_exceeded", "messages")

        # Its first try is ended by hand, as its limit would end it on a slower machine.
        before = {pid: cpu_seconds(pid) for pid in sandboxes(gateway, "template")}
        settings = {"note": NUMBER, "rounds": 300, "long": "a" * 50_000}
        again = pool.submit(shown, gateway, messages=HELLO * 9000, chat_template_kwargs=settings)
        busy = lambda: [pid for pid in sandboxes(gateway, "template") if cpu_seconds(pid) > before.get(pid, 0) + 0.1]
        os.kill(until(busy)[0], signal.SIGUSR1)
        assert again.result() == expected


NUMBER = 94001118992231974228490


def test_a_long_integer_in_the_history_is_never_rounded(talker):
    turn = {"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": {"id": NUMBER}}}]}
    tokens = json.load(tokenize(talker, messages=[*HELLO, turn]))["tokens"]
    assert str(NUMBER) in json.load(request(f"{talker.url}/detokenize", "POST", {"tokens": tokens}))["prompt"]

    use = {"role": "assistant", "content": [{"type": "tool_use", "id": "a", "name": "f", "input": {"id": NUMBER}}]}
    assert json.load(talker.post("messages/count_tokens", messages=[*HELLO, use]))["input_tokens"] == len(tokens)


def shown(gateway, **body):
    tokens = json.load(tokenize(gateway, **body))["tokens"]
    return json.load(request(f"{gateway.url}/detokenize", "POST", {"tokens": tokens}))["prompt"]


def test_a_long_integer_in_a_tools_schema_is_shown_as_it_was_given(talker):
    schema = {"properties": {"id": {"default": NUMBER, "maximum": 10**50}}}
    tool = {"name": "f", "parameters": schema}
    assert json.dumps(schema) in shown(talker, messages=HELLO, tools=[tool])
    assert json.dumps(schema) in shown(talker, messages=HELLO, tools=[{"type": "function", "function": tool}])

    # The other APIs show no prompt. Its length would be another if a number were rounded.
    length = json.load(tokenize(talker, messages=HELLO, tools=[tool]))["count"]
    counted = talker.post("messages/count_tokens", messages=HELLO, tools=[{"name": "f", "input_schema": schema}])
    response = json.load(talker.post("responses", input=HELLO, tools=[tool], max_output_tokens=1))
    assert json.load(counted)["input_tokens"] == response["usage"]["input_tokens"] == length
    assert list(response["tools"][0]["parameters"]) == ["properties"]


def test_a_long_integer_in_a_responses_history_is_never_rounded(talker):
    def length(arguments):
        call = {"type": "function_call", "call_id": "a", "name": "f", "arguments": arguments}
        return json.load(talker.post("responses", input=[*HELLO, call], max_output_tokens=1))["usage"]["input_tokens"]

    assert length({"id": 10**50}) == length(json.dumps({"id": 10**50}))


def test_a_long_integer_in_a_chats_message_among_a_responses_input_is_never_rounded(talker):
    def length(arguments):
        turn = {"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": arguments}}]}
        return json.load(talker.post("responses", input=[*HELLO, turn], max_output_tokens=1))["usage"]["input_tokens"]

    assert length({"id": 10**50}) == length(json.dumps({"id": 10**50}))


def test_a_long_integer_among_a_templates_variables_is_never_rounded(moody):
    assert str(NUMBER) in shown(moody, messages=HELLO, chat_template_kwargs={"note": NUMBER})


@pytest.mark.parametrize(
    "path, settings",
    [
        ("v1/chat/completions", lambda schema: {"response_format": form(schema)}),
        ("v1/chat/completions", lambda schema: {"tools": [{"name": "f", "parameters": schema, "strict": True}]}),
        ("v1/messages", lambda schema: {"output_config": {"format": {"type": "json_schema", "schema": schema}}}),
        ("api/chat", lambda schema: {"format": schema, "stream": False}),
    ],
)
def test_a_schema_is_refused_rather_than_enforced_with_a_rounded_number(talker, path, settings):
    def status(keyword, number):
        schema = {"type": "object", "properties": {"n": {keyword: "NUMBER"}}}
        body = json.dumps({"messages": HELLO, "max_tokens": 1, **settings(schema)}).replace('"NUMBER"', number)
        response = request(f"{talker.url}/{path}", "POST", body)
        return response.status, b"too many digits" in response.read()

    assert status("const", "3.14159265358979323846") == status("minimum", "1e-999") == (400, True)
    assert status("default", "3.14159265358979323846") == status("const", "0.10000000000000001") == (200, False)
