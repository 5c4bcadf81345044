"""Today's build shares a swarm with a later one, which has a further feature: see scripts/build-later."""

import json
import signal
import subprocess
from pathlib import Path

import harness
import pytest
from harness import ENVIRONMENT, PATIENCE, RELAY, Swarm, reference, run

LATER = f"{RELAY}-later"


@pytest.fixture
def swarm(monkeypatch):
    subprocess.run([Path(__file__).parent.parent / "scripts/build-later"], check=True)
    with Swarm() as swarm:

        def serve_later(blocks, args=""):
            with monkeypatch.context() as patch:
                patch.setattr(harness, "RELAY", LATER)
                return swarm.serve(blocks, args)

        swarm.serve_later = serve_later
        yield swarm


def generate(program, swarm, prompt, tokens):
    args = f"--json generate --join {swarm.join} --ids {prompt} --max-tokens {tokens} --temperature 0.8"
    return subprocess.Popen([program, *args.split()], env=ENVIRONMENT, stdout=subprocess.PIPE)


def events(session):
    return [json.loads(line) for line in session.communicate(timeout=PATIENCE)[0].splitlines()]


def last_route(said):
    return [hop[0] for hop in [line for line in said if line["event"] == "route"][-1]["chain"]]


def releases(program, swarm):
    status = subprocess.run([program, "status", "--all", "--json", "--join", swarm.join], env=ENVIRONMENT, capture_output=True, check=True)
    return json.loads(status.stdout)["releases"]


def test_a_feature_is_used_where_peers_have_it_and_all_else_runs_on_both(swarm):
    todays, front = [swarm.serve("0..4"), swarm.serve("4..8")], swarm.serve_later("0..4", "--step-ms 5")
    release = run("--version").stdout.split()[1].decode()
    assert releases(RELAY, swarm) == releases(LATER, swarm) == {release: 2, f"{release}-later": 1}

    back = swarm.serve_later("4..8", "--step-ms 5")
    said = events(generate(LATER, swarm, 255, 5))
    assert {hop[0] for line in said for hop in line.get("chain", [])} == {front.peer, back.peer}
    assert said[-1]["digest"] == reference([255], 5, temperature=0.8)["digest"]

    todays[0].kill()
    back.kill()
    for program in [RELAY, LATER]:
        said = events(generate(program, swarm, 1, 5))
        assert last_route(said) == [front.peer, todays[1].peer]
        assert said[-1]["digest"] == reference([1], 5, temperature=0.8)["digest"]


class CalledFull(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=CalledFull, reason="journal/bugs/notices-old-holders-are-called-full.md")
def test_a_session_whose_feature_no_holder_has_is_not_told_that_they_are_full(swarm):
    swarm.serve("0..8")
    end = events(generate(LATER, swarm, "255 --stall-timeout 10s", 5))[-1]
    if end["code"] == "busy":
        raise CalledFull(end)
    assert end["code"] == "no_holder"


def test_sessions_go_on_while_every_peer_is_upgraded_and_the_last_old_node_is_told(swarm):
    # The old peers are so slow that no session ends while one of them is a hop.
    old, new = {blocks: swarm.serve(blocks, "--step-ms 50") for blocks in ["0..4", "4..8"]}, []
    sessions = [generate(program, swarm, 1, 300) for program in [RELAY, LATER]]
    for session in sessions:
        while json.loads(session.stdout.readline())["event"] != "token":
            pass
    for blocks, peer in old.items():
        new.append(swarm.serve_later(blocks).peer)
        peer.child.send_signal(signal.SIGTERM)
        assert peer.child.wait(PATIENCE) == 0
    for session in sessions:
        said = [json.loads(line) for line in session.stdout]
        assert last_route(said) == new
        assert said[-1]["digest"] == reference([1], 300, temperature=0.8)["digest"]
    swarm.processes[0].until("outdated")
