"""No key's waiting keeps another from room that is free."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from harness import MODEL, PATIENCE, until
from relay_chain import Client, usage
from test_keys import BOTH, ask, keys  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def gateway(swarm, keys):
    """An answer of 1,000 tokens takes half of the KV cache, and minutes."""
    keys.write_text(BOTH + "max_sessions = 1\n[carol]\nkey = 'c'")
    swarm.serve("0..8", "--step-ms 20 --cache-positions 2048")
    return swarm.gateway(f"--keys-file {keys} --draft none")


def of_bob(gateway):
    return usage(Client(gateway.url, "a"))["bob"]


def test_a_request_that_the_line_refuses_bars_nobody(gateway):
    with ask(gateway, "b", max_tokens=1000, stream=True):
        began = time.monotonic()
        with pytest.raises(openai.RateLimitError):
            ask(gateway, "b")
        assert time.monotonic() - began < 20
        until(lambda: (of_bob(gateway).open_sessions, of_bob(gateway).waiting_sessions) == (1, 0))
        assert ask(gateway, "a").usage.completion_tokens == 5


def test_a_large_request_that_is_owed_room_keeps_no_small_one_out(gateway):
    with ThreadPoolExecutor() as pool, ask(gateway, "a", max_tokens=1000, stream=True):
        try:
            large = pool.submit(ask, gateway, "b", max_tokens=1500)
            until(lambda: of_bob(gateway).open_sessions)
            # It is refused within a round trip.
            time.sleep(2)
            assert ask(gateway, "c").usage.completion_tokens == 5 and not large.done() and of_bob(gateway).sessions == 0
        finally:
            gateway.kill()


def test_a_key_s_spare_sessions_make_way_within_its_limit(gateway):
    spare = ask(gateway, "b", max_tokens=200, stream=True, extra_headers={"Relay-Priority": "spare"})
    with ask(gateway, "b", max_tokens=200, stream=True), pytest.raises(openai.APIError, match="spare room"):
        list(spare)


def test_a_short_chat_with_no_limit_is_a_small_request(gateway):
    chat = {"messages": [{"role": "user", "content": "Hi"}], "logit_bias": {97: 100}, "stop": "a", "model": MODEL}
    with ThreadPoolExecutor() as pool, ask(gateway, "a", prompt=[7] * 500, max_tokens=300, stream=True):
        try:
            large = pool.submit(ask, gateway, "b", prompt=[5] * 1600)
            until(lambda: of_bob(gateway).open_sessions)
            time.sleep(2)
            assert gateway.openai.with_options(api_key="c").chat.completions.create(**chat).usage.completion_tokens == 1
            assert not large.done() and of_bob(gateway).sessions == 0
        finally:
            gateway.kill()


def test_a_spare_stream_gives_way_although_it_is_not_read(swarm, keys):
    keys.write_text(BOTH)
    swarm.serve("0..8")
    gateway = swarm.gateway(f"--keys-file {keys} --max-sessions 1")
    body = json.dumps({"prompt": "a", "max_tokens": 10_000, "logprobs": 20, "stream": True}).encode()
    head = b"POST /v1/completions HTTP/1.0\r\nHost: localhost\r\nx-api-key: b\r\nRelay-Priority: spare\r\nContent-Length: %d\r\n\r\n"
    with socket.socket() as reader:
        # A few dozen tokens fill these buffers.
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        reader.settimeout(PATIENCE)
        reader.connect(("127.0.0.1", int(gateway.url.rpartition(":")[2])))
        reader.sendall(head % len(body) + body)
        counts = []
        until(lambda: counts.append(of_bob(gateway).tokens) or counts[-1] and counts[-20:] == [counts[-1]] * 20)
        assert ask(gateway, "a").usage.completion_tokens == 5
        assert b"spare room" in reader.makefile("rb").read()
