"""The API while peers die, room runs out and callers misbehave."""

import contextlib
import json
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import islice

import anthropic
import ollama
import openai
import pytest
from harness import ENVIRONMENT, MODEL, PATIENCE, RELAY, Swarm, as_float32, proof, reference, request, run, scrape, text_of, until
from relay_chain import Client

# Eight blocks at 2 ms each: 300 trips last 5 s on any machine.
SLOW = "--step-ms 2"
LONGEST_PAUSE = 10
# A trip yields at most 16 tokens, so 600 take a holder of four blocks over 15 s even if every draft is right.
# No session leaves the victim for its stand-in, which is slower still.
VICTIM, STAND_IN = "--step-ms 100", "--step-ms 150"
# A prefill lasts over 12 s. A kill that waits for a stand-in to start comes this long after the asking at the latest.
IN_MID_PREFILL = 11


def stream(gateway, seed=1, max_tokens=300, **options):
    options = {"prompt": [seed], "seed": seed, "max_tokens": max_tokens, **options}
    return gateway.openai.completions.create(model=MODEL, stream=True, **options)


def lines(response):
    """A stream's lines as ("data", value), or as ("", value) for comments."""
    for line in filter(bytes.strip, response):
        field, _, value = line.decode().partition(":")
        yield field, value.strip() if "[DONE]" in value else json.loads(value)


def refusal(gateway, **options):
    with pytest.raises(openai.APIStatusError) as error:
        stream(gateway, **options)
    assert error.value.status_code == 503
    assert int(error.value.response.headers["retry-after"]) > 0
    return error.value.code


def open_socket(gateway, body):
    """Sends a request from a socket that buffers little, and reads nothing."""
    caller, text = socket.socket(), json.dumps(body)
    caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    caller.connect(("127.0.0.1", int(gateway.url.rpartition(":")[2])))
    caller.sendall(f"POST /v1/completions HTTP/1.0\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
    return caller


def kill_in_mid_answer(swarm, gateway, victim, sessions):
    """Kills the holder of 4..8 once it has a stand-in, and then the stand-in, which has none. Every session must meet both faults."""
    until(lambda: gateway.metric("gateway_first_token_seconds_count") == sessions)
    stand_in = swarm.serve("4..8", STAND_IN)
    repairs = gateway.metric("gateway_repairs_total")
    victim.kill()
    until(lambda: gateway.metric("gateway_repairs_total") >= repairs + sessions, LONGEST_PAUSE)
    tokens = gateway.metric("gateway_tokens_total")
    until(lambda: gateway.metric("gateway_tokens_total") >= tokens + 2 * sessions)
    holes = gateway.metric("gateway_stalls_total no_holder")
    stand_in.kill()
    until(lambda: gateway.metric("gateway_stalls_total no_holder") >= holes + sessions, LONGEST_PAUSE)
    swarm.serve("4..8", SLOW)


def test_the_openai_package_gets_exact_streams_while_a_peer_is_killed(swarm):
    swarm.serve("0..4", SLOW)
    victim = swarm.serve("4..8", VICTIM)
    gateway = swarm.gateway("--log relay=info")
    streams = {seed: stream(gateway, seed, 600, logprobs=seed % 2 or None) for seed in range(12)}

    def read(chunks):
        return [(time.monotonic(), chunk) for chunk in chunks]

    with ThreadPoolExecutor(len(streams) + 1) as pool:
        readers = {seed: pool.submit(read, chunks) for seed, chunks in streams.items()}
        whole = pool.submit(
            gateway.openai.completions.create, model=MODEL, prompt=[99], seed=99, max_tokens=600
        )
        kill_in_mid_answer(swarm, gateway, victim, 13)

    for seed, reader in readers.items():
        times, chunks = zip(*reader.result())
        expected = reference([seed], 600, seed=seed, temperature=1)
        assert "".join(chunk.choices[0].text for chunk in chunks) == text_of(expected["tokens"])
        assert (chunks[-1].choices[0].finish_reason, chunks[-1].digest) == ("length", expected["digest"])
        assert max(b - a for a, b in zip(times, times[1:])) <= LONGEST_PAUSE
    assert whole.result().digest == reference([99], 600, seed=99, temperature=1)["digest"]
    assert gateway.metric("gateway_repairs_total") >= 13, "every session must have met the fault"
    assert "is_repair=true" in gateway.stderr()


def test_every_kind_of_generation_stays_exact_while_a_peer_is_killed(talker_folder):
    # No answer can end within 600 tokens.
    long_list = {"type": "array", "items": {"enum": [1, 2, 3]}, "minItems": 400, "maxItems": 400}
    schema = {"type": "object", "properties": {"list": long_list}, "required": ["list"], "additionalProperties": False}
    messages, function = [{"role": "user", "content": "Count."}], {"name": "count", "parameters": schema}
    penalties = {"presence_penalty": 1, "frequency_penalty": 0.2, "repetition_penalty": 1.3, "ignore_eos": True}
    biases = {"logit_bias": {"65": 3}, "min_p": 0.05, "ignore_eos": True}
    json_schema = {"response_format": {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}}
    tools = {"tools": [{"type": "function", "function": function}], "tool_choice": "required"}

    def chat(rules):
        chunks = gateway.openai.chat.completions.create(
            model="talker", messages=messages, max_tokens=600, seed=1, n=2, stream=True, extra_body=rules
        )
        parts = [chunk.choices[0] for chunk in chunks]
        choices = [[part for part in parts if part.index == index] for index in range(2)]
        return [{"tokens": sum((part.token_ids for part in own), []), "digest": own[-1].digest} for own in choices]

    def response():
        options = {**tools, "tools": [{"type": "function", **function}], "extra_body": {"seed": 1}}
        *_, last = gateway.openai.responses.create(
            model="talker", input=messages, max_output_tokens=600, stream=True, **options
        )
        return [proof(last.response)]

    def message():
        options = {"tools": [{"name": "count", "input_schema": schema}], "tool_choice": {"type": "any"}}
        *_, last, _ = gateway.anthropic.messages.create(
            model="talker", messages=messages, max_tokens=600, stream=True, extra_body={"seed": 1}, **options
        )
        return [proof(last)]

    with Swarm(talker_folder) as swarm, ThreadPoolExecutor(6) as pool:
        swarm.serve("0..4", SLOW)
        victim = swarm.serve("4..8", VICTIM)
        gateway = swarm.gateway()
        answers = [(rules, pool.submit(chat, rules)) for rules in [penalties, biases, json_schema, tools]]
        answers += [(tools, pool.submit(response)), (tools, pool.submit(message))]
        kill_in_mid_answer(swarm, gateway, victim, 10)

        for rules, answer in answers:
            for seed, choice in enumerate(answer.result(), start=1):
                expected = reference(messages, 600, talker_folder, seed=seed, temperature=1, **rules)
                assert choice == {"tokens": expected["tokens"], "digest": expected["digest"]}
        assert gateway.metric("gateway_repairs_total") >= 10, "every session must have met the fault"


def test_scores_embeddings_and_hidden_states_stay_exact_while_a_peer_is_killed():
    prompt = list(b"Lanternfish rise at night. " * 40)[:1000]
    expected = reference(prompt, 0, echo=True, logprobs=True, embedding="mean", hidden_states=[6])
    requests = [
        (lambda client: client.score(prompt), expected["logprobs"][1:]),
        (lambda client: client.embed([prompt]), [expected["embedding"]]),
        (lambda client: client.hidden_states(prompt, [6]), expected["hidden_states"]),
    ]

    def story(ask, right, blocks, other_blocks):
        with Swarm() as swarm, ThreadPoolExecutor(2) as pool:
            # The victim would need 12 s or more for the prompt, so it dies in the middle of the prefill.
            victim = swarm.serve(blocks, "--position-ms 4")
            swarm.serve(other_blocks)
            computed = lambda: scrape(victim.metrics)["relay_peer_block_positions_total"]
            at_first, client, asked = computed(), Client(swarm.gateway().url), time.monotonic()
            answer = pool.submit(ask, client)
            until(lambda: computed() > at_first + 400 or answer.done())
            stand_in = pool.submit(swarm.serve, blocks)
            wait([stand_in], timeout=max(0, asked + IN_MID_PREFILL - time.monotonic()))
            assert not answer.done(), f"the session must meet the fault: {answer.exception()}"
            victim.kill()
            stand_in.result()
            assert answer.result(PATIENCE).tolist() == as_float32(right)

    halves = [("0..4", "4..8"), ("4..8", "0..4")]
    with ThreadPoolExecutor(6) as pool:
        for told in [pool.submit(story, *request, *blocks) for request in requests for blocks in halves]:
            told.result()


def test_a_stall_shows_as_comments_and_the_stream_then_goes_on(swarm):
    swarm.serve("0..4", SLOW)
    victim = swarm.serve("4..8", SLOW)
    gateway = swarm.gateway()
    rest = lines(gateway.post(prompt=[1], seed=1, max_tokens=300, stream=True))
    seen = list(islice(rest, 10))

    victim.kill()
    while seen[-1] != ("", {"event": "stalled", "reason": "no_holder", "blocks": [4, 8]}):
        seen.append(next(rest))
    assert gateway.metric("gateway_stalled_sessions") == 1
    assert next(rest) == ("", {"event": "waiting"})
    until(lambda: gateway.metric("swarm_unheld_blocks") == 4)

    swarm.serve("4..8")
    *seen, last = [*seen, *rest]
    assert ("", {"event": "resumed"}) in seen and last == ("data", "[DONE]")
    tokens = [id for field, chunk in seen if field == "data" for id in chunk["choices"][0]["token_ids"]]
    assert tokens == reference([1], 300, seed=1, temperature=1)["tokens"]


def test_ollama_s_stream_tells_of_a_stall_in_pieces_that_add_nothing(swarm):
    victim = swarm.serve("0..8", SLOW)
    body = {"prompt": "a", "raw": True, "options": {"seed": 1, "temperature": 1, "num_predict": 300}}
    rest = map(json.loads, request(f"{swarm.gateway().url}/api/generate", "POST", body))
    seen = [next(rest)]

    victim.kill()
    for notice in [{"event": "stalled", "reason": "no_holder", "blocks": [0, 8]}, {"event": "waiting"}]:
        while seen[-1].get("notice") != notice:
            seen.append(next(rest))
    swarm.serve("0..8")
    seen += rest
    assert {"event": "resumed"} in [line.get("notice") for line in seen]
    pieces = [ollama.GenerateResponse(**line) for line in seen]
    assert [piece.done for piece in pieces] == [False] * (len(pieces) - 1) + [True]
    assert "".join(piece.response for piece in pieces) == text_of(reference(b"a", 300, seed=1, temperature=1)["tokens"])


def test_a_failure_is_never_a_normal_finish_and_a_hole_refuses_newcomers(swarm):
    swarm.serve("0..4", SLOW)
    victim = swarm.serve("4..8", SLOW)
    gateway = swarm.gateway("--stall-timeout 2s")
    chunks, raw = stream(gateway), gateway.post(prompt=[1], max_tokens=300, stream=True)

    victim.kill()
    with pytest.raises(openai.APIError) as failure:
        for chunk in chunks:
            assert chunk.choices[0].finish_reason is None
    assert failure.value.code == "no_holder"
    assert list(lines(raw))[-1][1]["error"]["code"] == "no_holder"
    assert refusal(gateway) == "no_holder"


def test_a_failure_is_never_a_normal_finish_of_a_response_or_a_message(swarm):
    victim = swarm.serve("0..8", SLOW)
    gateway, messages = swarm.gateway("--stall-timeout 2s"), [{"role": "user", "content": "Hello"}]
    response = gateway.openai.responses.create(model=MODEL, input=messages, max_output_tokens=3000, stream=True)
    message = gateway.anthropic.messages.create(model=MODEL, messages=messages, max_tokens=3000, stream=True)

    victim.kill()
    for events, error in [(response, openai.APIError), (message, anthropic.APIError)]:
        with pytest.raises(error, match="no peer holds blocks"):
            for event in events:
                assert not event.type.endswith(("done", "completed", "incomplete", "stop", "message_delta"))


def test_a_gateway_that_hears_only_itself_blames_no_blocks(swarm):
    swarm.serve("0..8")
    others, gateway = list(swarm.processes), swarm.gateway()
    assert gateway.post(prompt=[1], max_tokens=1).status == 200

    for process in others:
        process.child.send_signal(signal.SIGSTOP)
    assert refusal(gateway) == "unreachable"


def test_a_gateway_that_is_stopped_says_so_to_its_streams(swarm):
    swarm.serve("0..8", SLOW)
    gateway = swarm.gateway()
    chunks = stream(gateway)
    gateway.child.terminate()
    with pytest.raises(openai.APIError, match="stopping"):
        list(chunks)
    assert gateway.child.wait() == 0


@pytest.mark.parametrize("streamed", [True, False])
@pytest.mark.parametrize("prompt_tokens, max_tokens", [(1, 8000), (6000, 3000)])
def test_a_full_swarm_is_busy_until_a_caller_hangs_up(swarm, streamed, prompt_tokens, max_tokens):
    peer = swarm.serve("0..8", f"{SLOW} --cache-positions 10000")
    gateway = swarm.gateway()
    # What fills the peer is either a prompt, or an answer that is sure to reach its limit.
    caller = open_socket(gateway, {"prompt": [1] * prompt_tokens, "max_tokens": max_tokens, "stream": streamed})
    newcomer = {"prompt": [2] * 6000} if prompt_tokens > 1 else {"max_tokens": max_tokens}
    until(lambda: gateway.metric("gateway_tokens_total") > 0)
    assert refusal(gateway, **newcomer) == "busy"

    caller.close()
    # Far sooner than the session would have ended, or its lease.
    is_freed = lambda: scrape(peer.metrics)["relay_peer_free_positions"] == 10000
    until(lambda: is_freed() and gateway.metric("gateway_sessions_total hung_up") == 1, within=2)
    next(stream(gateway, **newcomer))


def test_a_full_gateway_is_busy(swarm):
    swarm.serve("0..8", SLOW)
    gateway = swarm.gateway("--max-sessions 1")
    with stream(gateway, max_tokens=8000):
        assert refusal(gateway) == "busy"


def test_a_slow_reader_holds_back_only_its_own_session():
    with Swarm("hashed:2") as swarm:
        peer = swarm.serve("0..2")
        gateway = swarm.gateway()
        slow = open_socket(gateway, {"prompt": [1], "seed": 1, "max_tokens": 8000, "stream": True})
        until(lambda: gateway.metric("gateway_tokens_total") > 0)

        # Left to run, the first session would keep up with this one.
        assert json.load(gateway.post(prompt=[2], max_tokens=8000))["usage"]["completion_tokens"] == 8000
        assert scrape(peer.metrics)["relay_peer_block_positions_total"] / 2 < 8000 + 2000

        body = slow.makefile("rb").read().partition(b"\r\n\r\n")[2].splitlines()
        *_, (_, last), done = lines(body)
        assert last["digest"] == reference([1], 8000, "hashed:2", seed=1, temperature=1)["digest"]
        assert done == ("data", "[DONE]")


class RefusedLate(Exception):
    pass


def test_a_command_that_was_slow_to_join_is_still_refused_within_thirty_seconds():
    with Swarm() as swarm:
        door, holder = swarm.serve("0..4"), swarm.serve("4..8")
        run("generate", "--join", door.address, "--ids", "1", "--max-tokens", "1")
        for peer in (door, holder):
            peer.child.send_signal(signal.SIGSTOP)
        # A dial lasts 5 s. The other peer stays frozen.
        threading.Timer(4, door.child.send_signal, [signal.SIGCONT]).start()
        began = time.monotonic()
        with pytest.raises(subprocess.CalledProcessError):
            run("generate", "--join", door.address, "--ids", "1", "--max-tokens", "1")
        if (took := time.monotonic() - began) > 30:
            raise RefusedLate(took)


class NotHandedOver(Exception):
    pass


def test_a_verified_session_leaves_a_peer_that_is_stopping_although_the_others_have_been_on_one_side():
    with Swarm() as swarm, contextlib.ExitStack() as cleanup:
        peers = {peer.peer: peer for peer in (swarm.serve("0..8", "--step-ms 10") for _ in range(2))}
        ask = f"generate --json --join {swarm.join} --verify --ids 1 --max-tokens 2000"
        client = cleanup.enter_context(subprocess.Popen([RELAY, *ask.split()], env=ENVIRONMENT, stdout=subprocess.PIPE))
        cleanup.callback(client.kill)
        events, sides = map(json.loads, client.stdout), {}

        def follow(tokens):
            while tokens:
                event = next(events)
                tokens -= event["event"] == "token"
                if "chain" in event:
                    sides[event["event"]] = next((hop[0] for hop in event["chain"]), None)

        # The route moves to a third peer, and its first peer comes back.
        follow(5)
        first, leaver = peers[sides["route"]], peers[sides["witness"]]
        first.child.send_signal(signal.SIGSTOP)
        swarm.serve("0..8", "--step-ms 10")
        while sides["route"] == first.peer:
            follow(1)
        first.child.send_signal(signal.SIGCONT)
        follow(30)

        leaver.child.terminate()
        told = time.monotonic()
        while leaver.peer in sides.values() or None in sides.values():
            follow(1)
        # A peer waits 8 s for its sessions to leave.
        if (took := time.monotonic() - told) > 8:
            raise NotHandedOver(took)


class NotTold(Exception):
    pass


def test_a_verified_prompt_is_told_when_only_one_holder_is_left():
    with Swarm() as swarm, contextlib.ExitStack() as cleanup:
        # The prefill takes 16 s.
        peers = {peer.peer: peer for peer in (swarm.serve("0..8", "--position-ms 10") for _ in range(2))}
        ask = f"generate --json --join {swarm.join} --verify --ids {','.join(['1'] * 200)} --max-tokens 1"
        client = cleanup.enter_context(subprocess.Popen([RELAY, *ask.split()], env=ENVIRONMENT, stdout=subprocess.PIPE))
        cleanup.callback(client.kill)
        events = map(json.loads, client.stdout)
        peers[next(event for event in events if event["event"] == "route")["chain"][0][0]].kill()
        killed = time.monotonic()
        word = next(event for event in events if event["event"] == "error" or event.get("reason") in ("no_holder", "capacity"))
        if (took := time.monotonic() - killed) > LONGEST_PAUSE:
            raise NotTold(took, word)
        assert (word["event"], word.get("lacks"), word.get("blocks")) == ("stalled", "holder", [0, 8]), word
