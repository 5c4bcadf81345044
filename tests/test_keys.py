"""Keys from a file, their limits and usage, and their turns."""

import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import openai
import pytest
from harness import MODEL, proof, reference, request, run, until
from relay_chain import Client, Usage, usage

SLOW = "--step-ms 2"
BOTH = "[alice]\nkey = 'a'\n[bob]\nkey = 'b'\n"


def ask(gateway, key, prompt=(1, 2, 3), max_tokens=5, **options):
    client = gateway.openai.with_options(api_key=key)
    return client.completions.create(model=MODEL, prompt=list(prompt), max_tokens=max_tokens, temperature=0, **options)


def get(gateway, path, key):
    return request(gateway.url + path, headers={"x-api-key": key})


@pytest.fixture
def keys(tmp_path):
    (tmp_path / "keys.toml").write_text(BOTH)
    return tmp_path / "keys.toml"


def test_the_file_is_followed_and_a_bad_or_empty_one_opens_nothing(swarm, keys):
    swarm.serve("0..8")
    gateway = swarm.gateway(f"--keys-file {keys}")
    let_in = lambda: [key for key in ["", "a", "b", "c"] if get(gateway, "/v1/models", key).status == 200]
    assert let_in() == ["a", "b"]
    ask(gateway, "a")

    keys.write_text("[alice]\nkey = 'c'\n")
    until(lambda: let_in() == ["c"])
    ask(gateway, "c")
    assert usage(Client(gateway.url, "c")) == {"alice": Usage(2, 6, 0, 10, 0, 0, 0)}

    keys.write_text("[alice]\nkey = SECRET\n")
    until(lambda: b"keys_file_stale 1\n" in get(gateway, "/metrics", "c").read() and "line 2" in gateway.stderr())
    assert let_in() == ["c"] and "SECRET" not in gateway.stderr()
    with pytest.raises(subprocess.CalledProcessError) as refused:
        run("gateway", "--join", swarm.join, "--http", "127.0.0.1:0", "--keys-file", os.fspath(keys))
    assert refused.value.returncode == 2 and b"line 2" in refused.value.stderr

    keys.write_text("")
    until(lambda: let_in() == [])


def test_a_key_at_its_limit_waits_and_others_do_not(swarm, keys):
    keys.write_text(BOTH + "max_sessions = 1")
    swarm.serve("0..8", SLOW)
    gateway = swarm.gateway(f"--keys-file {keys}")
    assert len(ask(gateway, "b", n=3).choices) == 3
    waits = lambda: until(lambda: usage(Client(gateway.url, "a"))["bob"].waiting_sessions == 1)
    with ThreadPoolExecutor() as pool, ask(gateway, "b", max_tokens=8000, stream=True):
        second = pool.submit(ask, gateway, "b")
        waits()
        ask(gateway, "a")
        assert isinstance(second.exception(), openai.RateLimitError) and "retry-after" in second.exception().response.headers
        third = pool.submit(ask, gateway, "b")
        waits()
        keys.write_text(BOTH + "max_sessions = 2")
        assert proof(third.result().choices[0]) == reference([1, 2, 3], 5)


@pytest.mark.parametrize("peer_flags, gateway_flags", [("--cache-positions 512", ""), ("", "--max-sessions 4")])
def test_a_crowd_that_takes_all_room_shuts_no_other_key_out_even_as_a_peer_dies(swarm, keys, peer_flags, gateway_flags):
    peers = [swarm.serve("0..8", f"{SLOW} {peer_flags}") for _ in range(2)]
    gateway, is_over = swarm.gateway(f"--keys-file {keys} {gateway_flags}"), threading.Event()
    used = lambda: usage(Client(gateway.url, "a"))

    def crowd(first):
        while not is_over.wait(0.05):
            with suppress(openai.InternalServerError):
                ask(gateway, "a", [first] * 130, 40)

    with ThreadPoolExecutor(16) as pool:
        try:
            workers = [pool.submit(crowd, first) for first in range(16)]
            until(lambda: used()["alice"].refusals)
            for turn in range(4):
                if turn == 2:
                    peers[0].kill()
                assert proof(ask(gateway, "b", [turn] * 150).choices[0]) == reference([turn] * 150, 5)
            assert used()["bob"] == Usage(4, 600, 0, 20, 0, 0, 0) and used()["alice"].sessions
            assert not any(worker.done() for worker in workers)
        finally:
            is_over.set()
            gateway.kill()


def test_a_key_is_removed_and_another_added_though_the_file_never_stops_changing(swarm, keys):
    swarm.serve("0..8")
    gateway = swarm.gateway(f"--keys-file {keys}")

    def statuses_after_another_change():
        keys.with_suffix(".new").write_text(f"[bob]\nkey = 'b'\n[cy]\nkey = 'c'\n[new]\nkey = '{os.urandom(8).hex()}'\n")
        keys.with_suffix(".new").replace(keys)
        assert get(gateway, "/v1/models", "b").status == 200
        return [get(gateway, "/v1/models", key).status for key in "ac"]

    until(lambda: statuses_after_another_change() == [401, 200], within=10)


@pytest.mark.parametrize("meanwhile", ["", "[bob]\nkey = 'b'\n"])
def test_usage_outlasts_a_slow_save_of_the_file(swarm, keys, meanwhile):
    swarm.serve("0..8")
    gateway = swarm.gateway(f"--keys-file {keys}")
    ask(gateway, "a")
    for text, status in [(meanwhile, 401), (BOTH, 200)]:
        keys.write_text(text)
        until(lambda status=status: get(gateway, "/v1/models", "a").status == status)
    ask(gateway, "a")
    assert usage(Client(gateway.url, "a"))["alice"] == Usage(2, 6, 0, 10, 0, 0, 0)
