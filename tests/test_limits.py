"""What one caller can and cannot make a gateway do."""

import http.client
import json
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from harness import Swarm, reference, request, scrape, until

HELLO = [{"role": "user", "content": "Hello"}]
ENDPOINTS = {"completions": {"prompt": "a"}, "chat/completions": {"messages": HELLO}, "responses": {"input": "a"}, "messages": {"messages": HELLO}}


def form(schema):
    return {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}


def refusal(response):
    error = json.load(response).get("error") or {}
    return response.status, error.get("code"), error.get("param")


@pytest.mark.parametrize("path", ENDPOINTS)
def test_a_limit_is_obeyed_under_any_apis_name(gateway, path):
    def tokens(**limits):
        answer = json.load(gateway.post(path, **ENDPOINTS[path], **limits))
        return len(answer.get("choices", [answer])[0]["token_ids"])

    for name in ["max_tokens", "max_completion_tokens", "max_output_tokens", "max_new_tokens", "n_predict"]:
        assert tokens(**{name: 3}) == 3
    assert tokens(max_tokens=5, max_output_tokens=2, n_predict=-1) == 2


@pytest.mark.parametrize(
    "path, field, value",
    [
        ("completions", "maxTokens", 3),
        ("completions", "options", {"num_predict": 3}),
        ("chat/completions", "system", "Be brief."),
        ("chat/completions", "text", {"format": {"type": "json_object"}}),
        ("responses", "stopSequences", ["a"]),
        ("messages", "instructions", "Be brief."),
    ],
)
def test_another_apis_setting_is_refused_where_it_is_not_obeyed(gateway, path, field, value):
    assert refusal(gateway.post(path, **ENDPOINTS[path], max_tokens=1, **{field: value})) == (400, "bad_input", field)


def test_settings_do_not_stop_a_request_that_generates_nothing(gateway):
    assert request(f"{gateway.url}/tokenize", "POST", {"prompt": "a", "max_tokens": 3, "temperature": 0}).status == 200


def test_an_answer_that_slips_through_its_grammar_is_an_error_and_never_finished(talker):
    # These unions multiply beyond what rules are written for, so the grammar allows more. The model then says `false`.
    schema, eager = {"type": "boolean", "const": True, "allOf": [{"anyOf": [{}, {}]}] * 30}, {"logit_bias": {ord("f"): 100}}
    for echo in [False, True]:
        response = talker.post(prompt="né", response_format=form(schema), echo=echo, **eager)
        assert refusal(response) == (400, "schema_not_followed", "response_format")
    stream = talker.post(prompt="a", response_format=form(schema), stream=True, **eager).read().decode()
    assert "schema_not_followed" in stream and '"stop"' not in stream and "[DONE]" not in stream

    def call(strict):
        function = {"name": "f", "strict": strict, "parameters": {"properties": {"x": schema}, "required": ["x"]}}
        return talker.post("chat/completions", messages=HELLO, tools=[function], tool_choice="required", parallel_tool_calls=False, **eager)

    assert [refusal(call(True)), call(False).status] == [(400, "schema_not_followed", "tools"), 200]


def doubling(keyword, last):
    """A schema of 60 parts that refer to the next one twice."""
    refs = lambda i: [{"$ref": f"#/$defs/{i + 1}"}] * 2
    return {"$ref": "#/$defs/0", "$defs": {str(i): keyword(refs(i)) for i in range(60)} | {"60": last}}


COSTLY = {
    "pairs of properties": {"type": "object", "properties": {f"{i:x}": True for i in range(40000)}, "additionalProperties": False, "minProperties": 1},
    "pairs of patterns": {"type": "object", "patternProperties": {f"^{i}x": {} for i in range(4900)}},
    "copies of references": doubling(lambda refs: {"prefixItems": [{"title": "a", "type": "array", **ref} for ref in refs], "type": "array"}, {}),
}


@pytest.mark.parametrize("kind", COSTLY)
def test_a_schema_that_is_too_costly_to_compile_is_refused(talker, kind):
    response = talker.post(prompt="a", response_format=form(COSTLY[kind]))
    assert response.status == 400 and "simplify it" in response.read().decode()


def test_a_request_that_is_too_much_to_tokenize_is_refused_first(talker):
    tokenize = lambda **body: refusal(request(f"{talker.url}/tokenize", "POST", body))
    assert tokenize(prompt="1" * 100_000) == (200, None, None)
    assert tokenize(prompt="1" * 600_000) == (400, "context_length_exceeded", "prompt")
    # A template may indent each of these numbers by its depth.
    deep = json.loads("[" * 100 + ",".join("1" * 10_000) + "]" * 100)
    assert tokenize(messages=HELLO, tools=[{"name": "f", "parameters": {"default": deep}}]) == (400, "context_length_exceeded", "tools")


@pytest.fixture
def unused(swarm):
    """A gateway whose peers have had no session. One that is short of CPU says `busy` until it has dropped 16 that were hung up."""
    swarm.serve("0..4")
    swarm.serve("4..8")
    return swarm.gateway()


def test_an_answer_that_is_too_large_to_hold_is_refused_but_can_be_streamed(unused):
    echoes = {"prompt": [[1] * 1000] * 16, "n": 128, "echo": True, "max_tokens": 1}
    assert refusal(unused.post(**echoes)) == (400, "too_large", None)
    with unused.post(**echoes, stream=True) as response:
        assert response.status == 200


def test_an_answer_whose_size_shows_only_as_it_is_generated_is_refused_then(unused):
    odds = {"messages": HELLO, "n": 64, "max_tokens": 200, "logprobs": True, "top_logprobs": 20}
    assert refusal(unused.post("chat/completions", **odds)) == (400, "too_large", None)


def test_a_large_grammar_is_charged_for_each_choice_that_runs(talker):
    words = form({"enum": [f"x{i}" for i in range(40_000)]})
    ask = lambda n: refusal(talker.post(prompt="a", response_format=words, max_tokens=1, n=n))
    assert [ask(1), ask(16)] == [(200, None, None), (400, "too_large", None)]


def test_a_stream_of_many_choices_that_is_hung_up_frees_its_peers_for_the_next_request(swarm):
    peers, gateway = [swarm.serve("0..4"), swarm.serve("4..8")], swarm.gateway()
    with gateway.post(prompt=[[1] * 1000] * 16, n=128, echo=True, max_tokens=1, stream=True) as response:
        assert response.status == 200
    until(lambda: gateway.metric("gateway_open_sessions") == 0 and not any(scrape(peer.metrics)["relay_peer_hops"] for peer in peers))
    assert gateway.post(prompt=[1], n=64, max_tokens=2).status == 200


def test_a_request_that_comes_at_once_after_a_hang_up_is_not_refused_as_busy(unused):
    # Together they have the 16 sessions that a peer takes however short of CPU it is, so `busy` is never true.
    with unused.post(prompt=[[1] * 1000] * 8, echo=True, max_tokens=2000, stream=True) as response:
        assert response.status == 200
    odds = {"messages": HELLO, "n": 8, "max_tokens": 20, "logprobs": True, "top_logprobs": 20}
    assert unused.post("chat/completions", **odds).status == 200


@pytest.mark.parametrize("path", ["v1/chat/completions", "v1/messages", "api/chat"])
def test_a_refusal_is_short_whatever_it_quotes(gateway, path):
    long = "é" * 100_000
    for fields in [{"stream": long}, {"model": long}, {"options": {long: 1}}, {long + ".n": 2}]:
        response = request(f"{gateway.url}/{path}", "POST", {"messages": HELLO, "max_tokens": 1, **fields})
        assert 400 <= response.status < 500 and len(response.read()) < 3000


def test_the_dashboard_s_policy_allows_only_its_own_files(gateway):
    policy = request(f"{gateway.url}/").headers["content-security-policy"]
    rules = dict(rule.strip().split(" ", 1) for rule in policy.split(";"))
    assert "default-src" in rules and {source for sources in rules.values() for source in sources.split()} <= {"'self'", "'none'", "data:"}


def test_no_prompt_or_answer_is_logged(talker_folder):
    with Swarm(talker_folder) as swarm:
        swarm.serve("0..8")
        gateway = swarm.gateway("--log trace")
        for fields in [{"messages": ["my secret"]}, {"stream": "my secret"}, {"response_format": form({"const": "my secret"})}]:
            gateway.post("chat/completions", **{"messages": [{"role": "user", "content": "my secret"}], **fields}).read()
        assert "refused" in gateway.stderr() and "secret" not in gateway.stderr()


def test_a_full_budget_refuses_new_activations_and_ends_no_running_answer():
    with Swarm("seeded:2") as swarm, ExitStack() as uploads, ThreadPoolExecutor(1) as pool:
        peer = swarm.serve("0..2", "--step-ms 0.5")
        gateway = swarm.gateway()
        running = pool.submit(gateway.post, prompt=[1], seed=1, max_tokens=3000)
        until(lambda: gateway.metric("gateway_tokens_total") > 0)
        peer.child.send_signal(signal.SIGSTOP)

        def upload_all_but_the_end(size):
            caller = uploads.enter_context(socket.create_connection(("127.0.0.1", int(gateway.url.rpartition(":")[2]))))
            with suppress(ConnectionError):
                caller.sendall(f"POST /tokenize HTTP/1.1\r\nContent-Length: {size + 1}\r\n\r\n".encode() + b" " * size)

        def is_full():
            upload_all_but_the_end(100_000)
            # The values in it are charged just too much for it to be one of the small requests, which always fit.
            return request(f"{gateway.url}/detokenize", "POST", {"tokens": [1] * 1400}).status == 503

        for _ in range(268):
            upload_all_but_the_end(2_000_000)
        until(is_full)
        peer.child.send_signal(signal.SIGCONT)

        assert json.load(running.result())["digest"] == reference([1], 3000, "seeded:2", seed=1, temperature=1)["digest"]
        # A large upload that was still arriving may have been refused since.
        until(is_full)
        for path, field in [("hidden_states", "prompt"), ("embeddings", "input")]:
            assert refusal(gateway.post(path, **{field: "a" * 3000})) == (503, "busy", None)
        assert refusal(gateway.post(prompt="a" * 3000, n=16, max_tokens=1)) == (503, "busy", None)
        uploads.close()
        until(lambda: gateway.post("hidden_states", prompt="a" * 3000).status == 200)


def test_an_answer_that_waits_for_others_to_give_back_memory_is_not_ended():
    with Swarm("seeded:2") as swarm, ThreadPoolExecutor(7) as pool:
        swarm.serve("0..2", "--cache-positions 200000")
        gateway = swarm.gateway("--stall-timeout 1s")

        def ask(seed):
            # It is silent until it is whole, and the last waits for all the others.
            connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"), timeout=600)
            body = {"messages": HELLO, "n": 4, "max_tokens": 2700, "logprobs": True, "top_logprobs": 20, "seed": seed}
            connection.request("POST", "/v1/chat/completions", json.dumps(body))
            response = connection.getresponse()
            return "whole" if response.status == 200 and response.read() else json.load(response)["error"]["message"]

        ends = list(pool.map(ask, range(7)))
        # So short a time-out may also end a session on a machine that is starved of CPU. That is another matter.
        assert "whole" in ends and not any("memory" in end for end in ends), ends


def test_another_site_cannot_press_the_buttons_even_with_a_key_and_nobody_starts_peers_without_end():
    with Swarm("seeded:2") as swarm:
        url = swarm.up("--peers 1 --cache-positions 100 --api-key k --cors-origin https://chat.example").url
        key, site = {"Authorization": "Bearer k"}, {"Origin": "https://chat.example"}
        is_open = lambda path: "access-control-allow-origin" in request(url + path, "OPTIONS", headers={**site, "Access-Control-Request-Method": "POST"}).headers
        assert [is_open(path) for path in ["/v1/completions", "/swarm/peers", "/swarm", "/metrics"]] == [True, False, False, False]
        press = lambda headers: request(f"{url}/swarm/peers", "POST", headers={**key, **headers}).status
        assert press(site) == 403 and request(f"{url}/v1/models", headers={**key, **site}).status == 200

        behind_a_proxy = {"Origin": "https://swarm.example", "Sec-Fetch-Site": "same-origin"}
        assert [press(headers) for headers in [{"Origin": url}, behind_a_proxy, *[{}] * 15]] == [204] * 16 + [409]
