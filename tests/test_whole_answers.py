"""An answer reaches its caller whole, or is known not to have."""

import io
import json
import socket
import urllib.parse
import warnings

import numpy as np
import pytest
from actor import ESSAY
from harness import MODEL, PATIENCE, Swarm, as_float32, reference, request, run
from relay_chain import Add, Client, CutWarning, RelayError, UnverifiedWarning


def ask_as_nginx_does(gateway, max_tokens):
    """In HTTP/1.0, where the connection's end is the body's."""
    url, body = urllib.parse.urlsplit(gateway.url), json.dumps({"prompt": "a", "max_tokens": max_tokens, "stream": True})
    with socket.create_connection((url.hostname, url.port), PATIENCE) as connection:
        connection.sendall(f"POST /v1/completions HTTP/1.0\r\nHost: {url.netloc}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        return connection.makefile("rb")


def test_in_http_1_0_only_a_whole_answer_ends_normally(swarm):
    swarm.serve("0..8", "--step-ms 20")
    gateway = swarm.gateway("--draft none")
    assert ask_as_nginx_does(gateway, 2).read().endswith(b"data: [DONE]\n\n")
    cut = ask_as_nginx_does(gateway, 1000)
    assert any(line.startswith(b"data: ") for line in cut)
    gateway.kill()
    with pytest.raises(ConnectionResetError):
        cut.read()


@pytest.mark.parametrize("path, prefix", [("/api/chat", ""), ("/v1/chat/completions", "data: ")])
def test_no_letter_in_an_answer_ends_a_line_of_its_stream(talker, path, prefix):
    fields = {"model": "talker", "messages": [{"role": "user", "content": "Hi"}], "stream": True}
    name = "a\x85\u2028\u2029b"
    schema = {"enum": [name]}
    fields |= {"response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": schema}}} if prefix else {"format": schema}
    texts = []
    for seed in range(20):
        sampling = {"seed": seed, "temperature": 2}
        body = request(talker.url + path, "POST", fields | (sampling if prefix else {"options": sampling})).read().decode()
        events = [json.loads(line.removeprefix(prefix)) for line in body.splitlines() if line and line[0] != ":" and "[DONE]" not in line]
        texts.append("".join((event["choices"][0]["delta"] if prefix else event["message"]).get("content") or "" for event in events))
    assert {json.loads(text) for text in texts} == {name} and any("\u2028" in text for text in texts)


def test_the_events_of_generate_have_all_of_an_answer_that_ends_within_a_letter(swarm):
    swarm.serve("0..8")
    ends = []
    for seed in range(16):
        flags = f"Hi --max-tokens 3 --temperature 2 --seed {seed}".split()
        events = [json.loads(line) for line in run("generate", "--json", "--join", swarm.join, *flags).stdout.splitlines()]
        tokens = bytes(event["id"] for event in events if event["event"] == "token")
        assert "".join(event.get("text", "") for event in events) == tokens.decode(errors="replace")
        ends.append(events[-1].get("text"))
    assert any(ends)


def test_the_python_client_keeps_thoughts_out_of_an_answer(actor):
    assert Client(actor.url).generate([{"role": "user", "content": "lanternfish"}], temperature=0) == "".join(ESSAY)


def test_the_python_client_refuses_to_score_endings_that_follow_no_token(gateway):
    with pytest.raises(RelayError, match="`prompt`"):
        Client(gateway.url).score_endings("", ["abc"])


def test_the_python_client_uses_the_tokenizer_and_the_sizes_of_the_model_that_is_named(actor, swarm):
    swarm.model = "seeded:4"
    swarm.serve("0..4")
    both, direct = Client(swarm.gateway(f"--also {actor.args.split()[2]}").url), Client(actor.url)
    assert direct.model["id"] not in (MODEL, both.model["id"])
    steering = [Add(-1, [1.0] * direct.model["width"])]
    for ask in [
        lambda client, **named: client.generate("Hello from", 4, temperature=0, **named),
        lambda client, **named: client.detokenize(direct.tokenize("Hello from"), **named),
        lambda client, **named: client.score("Hello from", interventions=steering, **named).tolist(),
        lambda client, **named: client.score_endings([1, 2], ["Hello from"], **named).tolist(),
        lambda client, **named: client.hidden_states("Hello from", **named).tolist(),
        lambda client, **named: client.embed([[{"role": "user", "content": "Hi"}]], **named).tolist(),
    ]:
        assert ask(both, model=direct.model["id"]) == ask(direct)


def test_the_python_client_warns_of_unverified_blocks_that_only_the_body_names(monkeypatch):
    """So it is where they lose their second holder after a slow answer's header has gone out."""
    late = {"unverified_blocks": [[4, 8]]}
    bodies = {"/v1/embeddings": {"data": [{"embedding": [1.0]}], **late}, "/v1/completions": {"choices": [{"text": "a"}, {"text": "b", **late}]}}
    monkeypatch.setattr(Client, "_send", lambda _, path, __: json.dumps(bodies[path]))
    for ask in [lambda: Client().embed(["Hi"]), lambda: Client().generate([1], n=2)]:
        with pytest.warns(UnverifiedWarning, match=r"4\.\.8"):
            ask()


def test_slow_embeddings_are_not_silent_for_a_minute(swarm):
    swarm.serve("0..8", "--position-ms 20")
    gateway = swarm.gateway()
    response = gateway.post("embeddings", input=[1] * 1000)
    assert (response.status, response.read(1)) == (200, b" ")


def test_slow_hidden_states_are_not_silent_for_a_minute_and_are_the_same_array(swarm):
    swarm.serve("0..4")
    victim = swarm.serve("4..8", "--position-ms 8")
    gateway, prompt = swarm.gateway(), [1, 2, 3] * 1000
    response = gateway.post("hidden_states", prompt=prompt, block=7)
    assert (response.status, response.headers["content-type"]) == (200, "application/octet-stream")
    opening = response.read(129)
    assert opening.endswith(b" "), "it was not slow"
    swarm.serve("4..8")
    victim.kill()
    assert np.load(io.BytesIO(opening + response.read())).tolist() == as_float32(reference(prompt, 0, hidden_states=[7])["hidden_states"][0])


def test_the_python_client_refuses_tools_whose_calls_it_would_drop(actor):
    with pytest.raises(RelayError, match="tools"):
        Client(actor.url).generate([{"role": "user", "content": "Hi"}], tools=[{"type": "function", "function": {"name": "read_secret"}}])


def test_the_python_client_raises_where_a_chat_ends_with_the_kv_cache(swarm):
    swarm.serve("0..8", "--cache-positions 128")
    client, chat = Client(swarm.gateway().url), [{"role": "user", "content": "Hi"}]
    with warnings.catch_warnings():
        warnings.simplefilter("error", CutWarning)
        assert client.generate(chat, 20) and client.generate("Hi", 20)
        assert client.generate("Hi", None, logit_bias={ord("a"): 100}, stop="a") == ""
    for prompt, no_limit in [(chat, {"max_tokens": None}), ("Hi", {"max_tokens": None}), ("Hi", {"n_predict": -1})]:
        with pytest.warns(CutWarning, match="cut short"):
            assert client.generate(prompt, **no_limit)
    with pytest.raises(RelayError, match="before 500 tokens"):
        client.generate(chat, 500)


def test_the_python_client_counts_blocks_by_the_model_that_answers(gateway):
    client = Client(gateway.url)
    assert len(client.hidden_states("Hi")) == 8
    with Swarm("seeded:10") as deeper:
        deeper.serve("0..10")
        # As if that gateway had come back at the same address.
        client.url = deeper.gateway().url
        steered = lambda block: client.score("Hi", interventions=[Add(block, [1.0] * client.model["width"])]).tolist()
        assert len(client.hidden_states("Hi")) == 10 and steered(-1) == steered(9) != steered(7)
        assert client.hidden_states("Hi", -1).tolist() == client.hidden_states("Hi", 9).tolist()
