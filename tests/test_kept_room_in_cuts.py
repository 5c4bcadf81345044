"""A peer keeps an answer's room while its client may be back, and no longer. All stories run at once."""

import signal
import time

import pytest
from harness import MODEL, until
from world import all_at_once, flow

# Only one such answer fits.
PEER, TOKENS = "--blocks 0..8 --cache-positions 2048", 1800


def found(world, machine, listen=""):
    founder = world.serve(world.internet.server(), f"--model {MODEL} --span 0 --listen 0.0.0.0:4001")
    world.flags = f"--join {founder.latest('listening')['address']}"
    peer = world.serve(machine, f"{PEER} {listen}")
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


STORIES = [
    a_paused_client_keeps_its_room_though_its_relay_ends_the_circuit,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_room(running, story):
    running(story)
