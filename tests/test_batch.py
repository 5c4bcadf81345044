"""`relay batch` on a running swarm."""

import json
import subprocess

import numpy as np
import pytest
from harness import ENVIRONMENT, MODEL, PATIENCE, RELAY, proof, reference, until
from relay_chain import Client, read_batch, usage, write_batch

SLOW = "--step-ms 2"


@pytest.fixture
def start(tmp_path):
    """Starts a batch from the file `in`."""
    started = []

    def start(gateway, *flags, answers="out"):
        command = [RELAY, "batch", "in", answers, "--gateway", gateway.url, *flags]
        started.append(subprocess.Popen(command, env=ENVIRONMENT, cwd=tmp_path, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.wait()


def end(process):
    stdout, stderr = process.communicate(timeout=PATIENCE)
    return process.returncode, stdout, stderr


def write_requests(folder, count, length, max_tokens):
    bodies = {str(first): {"prompt": np.full(length, first), "max_tokens": max_tokens, "temperature": 0} for first in range(count)}
    write_batch(folder / "in", bodies, "/v1/completions")
    return bodies


def assert_each_is_answered_once_and_exactly(folder, bodies):
    choices = {name: body["choices"][0] for name, body in read_batch(folder / "out").items()}
    assert len((folder / "out").read_bytes().splitlines()) == len(bodies)
    for name, body in bodies.items():
        assert {"tokens": choices[name]["token_ids"], "digest": choices[name]["digest"]} == reference(body["prompt"].tolist(), body["max_tokens"])


def test_no_answer_is_lost_or_repeated_when_the_batch_a_peer_and_the_gateway_are_killed(swarm, start, tmp_path):
    peers = [swarm.serve("0..8", SLOW) for _ in range(2)]
    gateway, bodies, out = swarm.gateway(), write_requests(tmp_path, 40, 3, 30), tmp_path / "out"
    await_answers = lambda count: until(lambda: out.exists() and len(read_batch(out)) >= count)

    first = start(gateway, "--parallel", "4")
    await_answers(1)
    code, _, stderr = end(start(gateway))
    assert code == 2 and "another `relay batch`" in stderr
    first.kill()
    first.wait()
    kept = read_batch(out)
    out.write_bytes(out.read_bytes() + out.read_bytes()[:100])

    second = start(gateway, "--parallel", "4", "--stall-timeout", "1s")
    await_answers(len(kept) + 1)
    peers[0].kill()
    await_answers(len(kept) + 9)
    gateway.kill()
    code, _, stderr = end(second)
    assert code == 1 and "goes on from here" in stderr

    gateway, left = swarm.gateway(), len(bodies) - len(read_batch(out))
    assert end(start(gateway))[0] == 0
    assert kept.items() <= read_batch(out).items() and usage(Client(gateway.url))["anyone"].sessions == left
    assert_each_is_answered_once_and_exactly(tmp_path, bodies)


def test_a_batch_that_fills_the_swarm_gives_way(swarm, start, tmp_path):
    swarm.serve("0..8", f"{SLOW} --cache-positions 1024")
    gateway, bodies = swarm.gateway(), write_requests(tmp_path, 2, 250, 200)
    batch = start(gateway)
    until(lambda: gateway.metric("gateway_tokens_total"))
    answer = gateway.openai.completions.create(model=MODEL, prompt=[9] * 800, max_tokens=2, temperature=0)
    assert proof(answer.choices[0]) == reference([9] * 800, 2)
    assert not read_batch(tmp_path / "out")
    until(lambda: usage(Client(gateway.url))["anyone"].refusals)
    assert end(batch)[0] == 0
    assert_each_is_answered_once_and_exactly(tmp_path, bodies)


def test_bad_lines_are_named_and_the_others_run(gateway, start, tmp_path):
    line = lambda name, url="/v1/completions", **body: json.dumps({"custom_id": name, "url": url, "body": {"prompt": "é", **body}}).encode()
    lines = [b"\xef\xbb\xbf" + line("a"), b"", b"{", line("a"), line("b", "/kill"), line("c", stream=True), line("d", top_p="x"), b"\xff", line("e")]

    def failed_lines():
        (tmp_path / "in").write_bytes(b"\r\n".join(lines))
        code, stdout, stderr = end(start(gateway, "--json"))
        numbers = sorted(event["line"] for event in map(json.loads, stdout.splitlines()) if event["event"] == "line_failed")
        assert code == 2 and all(f"line {number}: " in stderr for number in numbers)
        return numbers

    assert failed_lines() == [3, 4, 5, 6, 7, 8] and set(read_batch(tmp_path / "out")) == {"a", "e"}
    # One is mended, and one no longer asks what was answered.
    lines[6], lines[8] = line("d"), line("e", seed=1)
    assert failed_lines() == [3, 4, 5, 6, 8, 9] and set(read_batch(tmp_path / "out")) == {"a", "d", "e"}


def test_a_file_that_holds_something_else_is_left_alone(gateway, start, tmp_path):
    (tmp_path / "in").write_text(text := '{"custom_id": "a", "url": "/v1/completions", "body": {"prompt": "a"}}')
    code, _, stderr = end(start(gateway, answers="in"))
    assert code == 2 and "line 1 is not an answer" in stderr and (tmp_path / "in").read_text() == text


def test_another_gateway_s_caller_is_served_beside_a_batch_that_fills_the_swarm(swarm, start, tmp_path):
    swarm.serve("0..8", "--step-ms 1 --cache-positions 1024")
    theirs, ours, bodies = swarm.gateway(), swarm.gateway(), write_requests(tmp_path, 8, 3, 200)
    batch = start(theirs)
    until(lambda: theirs.metric("gateway_first_token_seconds_count") >= 4)
    prompt = [7] * 800
    [choice] = ours.openai.completions.create(model=MODEL, prompt=prompt, max_tokens=20, temperature=0).choices
    assert proof(choice) == reference(prompt, 20)
    assert end(batch)[0] == 0
    assert_each_is_answered_once_and_exactly(tmp_path, bodies)
