"""Peers behind routers, after faults that their own machines do not show. All run at once."""

import time

import pytest
from harness import MODEL, until
from world import all_at_once, check, flow


def found_alone(world):
    founder = world.serve(world.internet.server(), f"--model {MODEL} --span 0 --listen 0.0.0.0:4001")
    world.flags = f"--join {founder.latest('listening')['address']}"
    return founder


def a_peer_takes_a_relay_if_its_router_gets_another_address_once_the_founder_is_gone(world):
    founder = found_alone(world)
    other, client = world.serve(world.internet.server(), "--blocks 0..4 --listen 0.0.0.0:4001"), world.internet.server()
    home = world.internet.home(is_punchable=False, forwarded_port=4001)
    peer = world.serve(home, "--blocks 4..8 --listen 0.0.0.0:4001")
    world.until_served(client, [peer, other])
    founder.child.kill()
    world.flags = f"--join {other.latest('listening')['address']}"
    world.internet.renumber(home.router)
    until(lambda: peer.events("circuit"), 120)
    until(lambda: "host" in world.status(client).get(peer.latest("listening")["peer"], {}))
    check(world.generate(client, 1))


def a_relayed_peer_is_soon_back_after_it_has_heard_nothing_for_a_while(world):
    found_alone(world)
    guest, client = world.serve(world.internet.home(is_punchable=True), "--blocks 0..8"), world.internet.home(is_punchable=False)
    world.until_served(client, [guest])
    sessions = world.generate(client, 1)
    flow(sessions)
    cut_s, deafness = 20, f"priority 1 to {guest.machine.public_ip} blackhole"
    world.internet.core.ip(f"rule add {deafness}")
    time.sleep(cut_s)
    world.internet.core.ip(f"rule delete {deafness}")
    check(sessions, cut_s)
    assert sessions[0].pauses()[-1] > cut_s - 1, "it must have met the fault"


STORIES = [
    a_peer_takes_a_relay_if_its_router_gets_another_address_once_the_founder_is_gone,
    a_relayed_peer_is_soon_back_after_it_has_heard_nothing_for_a_while,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_behind_a_router(running, story):
    running(story)
