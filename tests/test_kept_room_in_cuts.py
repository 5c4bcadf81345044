"""A peer keeps an answer's room while its client may be back, and no longer. All stories run at once."""

import signal
import subprocess
import sys
import time

import pytest
from harness import MODEL, until
from world import all_at_once, flow

# Only one such answer fits.
PEER, TOKENS = "--blocks 0..8 --cache-positions 2048", 1800
STREAM = """
import json, sys, urllib.request
body = {"prompt": [1], "max_tokens": int(sys.argv[2]), "stream": True}
for line in urllib.request.urlopen(sys.argv[1] + "/v1/completions", json.dumps(body).encode()):
    print(line, flush=True)
"""


def found(world, machine, args="--step-ms 1"):
    founder = world.serve(world.internet.server(), f"--model {MODEL} --span 0 --listen 0.0.0.0:4001")
    world.flags = f"--join {founder.latest('listening')['address']}"
    peer = world.start(machine, f"serve {PEER} {args}")
    world.until_served(world.internet.server(), [peer])


def is_let_in(world):
    [newcomer] = world.generate(world.internet.server(), 1, TOKENS)
    until(lambda: newcomer.events("token") or newcomer.events("error"))
    newcomer.child.kill()
    assert newcomer.events("token") or "busy" in str(newcomer.events("error"))
    return bool(newcomer.events("token"))


def a_paused_client_keeps_its_room_though_its_relay_ends_the_circuit(world):
    found(world, world.internet.home(is_punchable=False))
    [answer] = world.generate(world.internet.home(is_punchable=False), 1, TOKENS)
    flow([answer], 100)
    answer.child.send_signal(signal.SIGSTOP)
    time.sleep(12)
    assert not is_let_in(world)
    answer.child.send_signal(signal.SIGCONT)
    flow([answer], 100)


def a_client_that_is_cut_off_keeps_its_room_though_its_ring_runs_on(world):
    found(world, world.internet.server(), "--step-ms 20 --listen 0.0.0.0:4001")
    [answer] = world.generate(world.internet.server(), 1, TOKENS)
    flow([answer], 40)
    world.internet.cut(answer.machine)
    time.sleep(17)
    assert not is_let_in(world)


def a_hang_up_in_a_cut_frees_the_room_at_the_heal(world):
    found(world, world.internet.server(), "--step-ms 1 --listen 0.0.0.0:4001")
    machine = world.internet.server()
    url = world.start(machine, "gateway").latest("ready")["http"]
    with subprocess.Popen([*machine.prefix, sys.executable, "-c", STREAM, url, str(TOKENS)], stdout=subprocess.PIPE) as caller:
        try:
            assert all(caller.stdout.readline() for _ in range(40))
            world.internet.cut(machine)
            time.sleep(2)
        finally:
            caller.kill()
    time.sleep(10)
    world.internet.heal(machine)
    time.sleep(6)
    assert is_let_in(world)


STORIES = [
    a_paused_client_keeps_its_room_though_its_relay_ends_the_circuit,
    a_client_that_is_cut_off_keeps_its_room_though_its_ring_runs_on,
    a_hang_up_in_a_cut_frees_the_room_at_the_heal,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_room(running, story):
    running(story)
