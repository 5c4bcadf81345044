"""Nothing that a gateway keeps or ends by itself outlasts what is known of the peer that it rests on."""

import json
import signal
import socket
import subprocess
from pathlib import Path

import numpy as np
import openai
import pytest
from harness import ENVIRONMENT, MODEL, PATIENCE, reference, scrape, until
from relay_chain import Client

PROMPT = list(range(40, 140))
ROUNDER = Path(__file__).parents[1] / "crates/relay/tests/swarm/rounder.c"


@pytest.fixture
def serve_faulty(swarm, tmp_path, monkeypatch):
    """Starts a holder of all blocks, which then begins to round upwards."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "rounder.so", ROUNDER, "-lm"], check=True)

    def serve(args=""):
        with monkeypatch.context() as patch:
            patch.setitem(ENVIRONMENT, "LD_PRELOAD", str(tmp_path / "rounder.so"))
            peer = swarm.serve("0..8", args)
        peer.child.send_signal(signal.SIGUSR1)
        return peer

    return serve


def convict(gateway, peer):
    """Asks for verified answers, until one names `peer` as a liar."""

    def liars():
        lines = gateway.post(prompt="a", max_tokens=1, verify=True, stream=True).read().splitlines()
        return [notice["peer"] for line in lines if line.startswith(b":") and (notice := json.loads(line[1:]))["event"] == "liar"]

    assert until(liars) == [peer.peer]


@pytest.mark.parametrize("fate", ["leaves", "is convicted", "is restarted"])
def test_a_faulty_peer_s_scores_do_not_outlast_it(swarm, serve_faulty, tmp_path, fate):
    faulty = serve_faulty(f"--data {tmp_path}/data")
    gateway = swarm.gateway()
    is_right = lambda prompt: np.array_equal(
        Client(gateway.url).score(prompt), np.float32(reference(prompt, 0, echo=True, logprobs=True)["logprobs"][1:])
    )
    assert not is_right(PROMPT)
    if fate == "is convicted":
        swarm.serve("0..8")
        convict(gateway, faulty)
    else:
        faulty.child.terminate()
        faulty.child.wait()
        successor = swarm.serve("0..8", f"--data {tmp_path}/data" if fate == "is restarted" else "")
        assert (successor.peer == faulty.peer) == (fate == "is restarted")
    assert is_right([*PROMPT[:80], 1, 2]) and is_right(PROMPT)


@pytest.mark.parametrize("ending", [{"max_tokens": 1}, {"max_tokens": 2, "stop": "a", "logit_bias": {ord("a"): 100}}])
def test_a_request_fails_if_its_finished_choices_rest_on_a_peer_that_is_then_convicted(swarm, serve_faulty, ending):
    slow = "--step-ms 100"
    faulty, gateway = serve_faulty(slow), swarm.gateway()
    prompts = [[first % 256, first // 256] for first in range(1000)]
    with gateway.openai.completions.create(model=MODEL, prompt=prompts, stream=True, **ending) as stream:
        chunks = iter(stream)
        assert any(chunk.choices[0].finish_reason for chunk in chunks)
        swarm.serve("0..8", slow)
        convict(gateway, faulty)
        with pytest.raises(openai.APIError, match="not to be trusted"):
            list(chunks)


def test_such_a_request_is_told_so_although_no_other_holder_can_finish_a_choice(swarm, serve_faulty):
    slow = "--step-ms 100"
    faulty, gateway = serve_faulty(slow), swarm.gateway()
    prompts = [[first % 256, first // 256] * 40 for first in range(1000)]
    with gateway.openai.completions.create(model=MODEL, prompt=prompts, max_tokens=1, stream=True) as stream:
        chunks = iter(stream)
        assert any(chunk.choices[0].finish_reason for chunk in chunks)
        swarm.serve("0..8", f"{slow} --cache-positions 64")
        convict(gateway, faulty)
        with pytest.raises(openai.APIError, match="not to be trusted"):
            list(chunks)


def test_a_stop_string_does_not_end_an_answer_normally_whose_peer_was_convicted_while_its_reader_lagged(swarm, serve_faulty):
    faulty, gateway = serve_faulty(), swarm.gateway("--draft none")
    asked = {"prompt": "a", "max_tokens": 350, "seed": 1, "temperature": 1, "logit_bias": dict.fromkeys(range(97, 123), 100)}
    text = json.load(gateway.post(**asked))["choices"][0]["text"]
    body = json.dumps(asked | {"stream": True, "max_tokens": 2000, "stop": text[-8:]}).encode()
    with socket.socket() as reader:
        # These buffers take about 200 tokens, and a session runs about 250 more ahead of its reader.
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        reader.settimeout(PATIENCE)
        reader.connect(("127.0.0.1", int(gateway.url.rpartition(":")[2])))
        reader.sendall(b"POST /v1/completions HTTP/1.0\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        until(lambda: scrape(faulty.metrics)["relay_peer_block_positions_total"] > 8 * (350 + 400))
        swarm.serve("0..8")
        convict(gateway, faulty)
        assert b"not to be trusted" in reader.makefile("rb").read()
