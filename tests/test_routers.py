"""Peers behind routers, after faults that their own machines do not show. All run at once."""

import time

import pytest
from harness import MODEL, PATIENCE, reference, until
from internet import AT_HOME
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


class Apart(Exception):
    pass


def friends(world, homes):
    """Gives a founder who holds nothing, and her two friends' peers."""
    founder = world.type(world.internet.server(), f"serve --invite --model {MODEL} --span 0")
    invitation = founder.latest("invitation")["invitation"]
    peers = [world.type(home, f"serve {invitation} --blocks {blocks}") for home, blocks in zip(homes, ["0..4", "4..8"])]
    assert all(peer.latest("complete") for peer in peers)
    return founder, *peers


def a_link_outlasts_a_cut_with_no_relay_left(world, founder_stays_s=0):
    founder, ben, cy = friends(world, [world.internet.home(is_punchable=True) for _ in range(2)])
    until(lambda: ben.machine.connections_to(cy.machine) and cy.machine.connections_to(ben.machine))
    if not founder_stays_s:
        founder.child.kill()
    world.internet.cut(ben.machine)
    time.sleep(founder_stays_s)
    founder.child.kill()
    time.sleep(30 - founder_stays_s)
    world.internet.heal(ben.machine)
    session = world.type(cy.machine, f"generate --join {founder.latest('invitation')['invitation']} --ids 1 --max-tokens 1")
    assert session.end()["digest"] == reference([1], 1)["digest"]


def a_link_that_timed_out_before_the_last_relay_left_is_made_again(world):
    a_link_outlasts_a_cut_with_no_relay_left(world, founder_stays_s=20)


def a_friend_whose_port_was_taken_is_found_without_the_founder(world):
    founder, ben, cy = friends(world, [world.internet.server(), world.internet.home(is_punchable=False)])
    for command in (founder, ben, cy):
        command.child.kill()
        command.child.wait()
    port = ben.latest("listening")["address"].split("/")[4]
    world.type(ben.machine, f"serve --model seeded:2 --span 0 --listen 0.0.0.0:{port}").latest("listening")
    world.type(ben.machine, ben.args).latest("listening")
    cy = world.type(cy.machine, cy.args)
    try:
        until(lambda: cy.events("complete"), 20)
    except AssertionError:
        raise Apart() from None


def is_served_through_a_relay(world, machine):
    until(lambda: any("host" in peer and peer["state"] == "serving" for peer in world.status(machine).values()))
    check(world.generate(machine, 1))


def a_peer_that_joins_on_loopback_serves_other_machines(world):
    founder = found_alone(world)
    world.type(founder.machine, "serve --join 127.0.0.1:4001 --blocks 0..8").latest("circuit")
    for machine in (world.internet.server(), founder.machine):
        is_served_through_a_relay(world, machine)


def so_it_does_where_its_machine_cannot_call_its_own_outside_address(world):
    home, client = world.internet.home(is_punchable=False, forwarded_port=4001), world.internet.server()
    founder = world.serve(home, f"--model {MODEL} --span 0 --listen 0.0.0.0:4001 --announce {home.public_ip}:4001")
    outside = f"--join {founder.latest('listening')['address']}"
    world.type(home, "serve --join localhost:4001 --blocks 0..8").latest("circuit")
    for machine, world.flags in [(client, outside), (home, "--join localhost:4001")]:
        is_served_through_a_relay(world, machine)


def a_peer_that_joins_from_behind_its_founder_s_router_serves_other_homes(world):
    home, housemate = world.internet.home(is_punchable=True, forwarded_port=4001), world.internet.machine()
    housemate.public_ip = "192.168.0.3"
    home.router.plug(housemate, "attic", "192.168.0.1", housemate.public_ip)
    founder = world.serve(home, f"--model {MODEL} --span 0 --listen 0.0.0.0:4001 --announce {home.public_ip}:4001")
    world.flags = f"--join {founder.latest('listening')['address']}"
    world.type(housemate, f"serve --join {AT_HOME}:4001 --blocks 0..8").latest("complete")
    if world.generate(world.internet.server(), 1, tokens=1)[0].child.wait(2 * PATIENCE):
        raise Apart()


def peers_on_loopback_serve_their_own_machine_without_their_founder(world):
    founder = found_alone(world)
    join = lambda args: world.type(founder.machine, f"serve --join 127.0.0.1:4001 {args}")
    member, peer = join("--span 0 --listen 127.0.0.1:4002"), join("--blocks 0..8")
    assert peer.latest("circuit") and member.latest("complete")
    world.flags = "--join 127.0.0.1:4002"
    is_served_through_a_relay(world, founder.machine)
    founder.child.kill()
    founder.child.wait()
    if world.generate(founder.machine, 1, tokens=1)[0].child.wait(2 * PATIENCE):
        raise Apart()


def housemates_serve_other_homes_by_their_founder_and_their_own_without_her(world):
    home, machines = world.internet.home(is_punchable=False, forwarded_port=4001), [world.internet.machine() for _ in range(3)]
    for number, machine in enumerate(machines, 3):
        machine.public_ip = f"192.168.0.{number}"
        home.router.plug(machine, f"room{number}", "192.168.0.1", machine.public_ip)
    founder = world.type(home, f"serve --model {MODEL} --span 0 --listen 0.0.0.0:4001 --announce {home.public_ip}:4001")
    founder.latest("listening")
    peers = [world.type(machine, f"serve --join {AT_HOME}:4001 --blocks {blocks} --step-ms 1") for machine, blocks in zip(machines, ["0..4", "4..8"])]
    assert all(peer.latest("circuit")["host"] == founder.latest("listening")["peer"] and peer.latest("complete") for peer in peers)
    world.flags, client = f"--join {home.public_ip}:4001", world.internet.server()
    until(lambda: sum("host" in peer for peer in world.status(client).values()) == 2)
    check(world.generate(client, 1, tokens=40), tokens=40)
    world.flags = f"--join {peers[0].latest('listening')['address']}"
    sessions = world.generate(machines[2], 1)
    flow(sessions)
    founder.child.kill()
    flow(sessions)
    check(sessions)
    check(world.generate(machines[2], 1, tokens=40), tokens=40)


def a_relayed_peer_finds_its_only_relay_again_on_another_port(world):
    founder, ben, cy = friends(world, [world.internet.server(), world.internet.home(is_punchable=False)])
    founder.child.kill()
    until(lambda: cy.latest("circuit")["host"] == ben.latest("listening")["peer"])
    ben.child.kill()
    ben.child.wait()
    port = ben.latest("listening")["address"].split("/")[4]
    world.type(ben.machine, f"serve --model seeded:2 --span 0 --listen 0.0.0.0:{port}").latest("listening")
    world.type(ben.machine, ben.args).latest("complete")


def a_friend_whose_peer_restarts_with_no_relay_left_finds_the_other(world):
    founder, ben, cy = friends(world, [world.internet.home(is_punchable=True) for _ in range(2)])
    until(lambda: ben.machine.connections_to(cy.machine) and cy.machine.connections_to(ben.machine))
    for command in (founder, ben):
        command.child.kill()
        command.child.wait()
    ben = world.type(ben.machine, ben.args)
    try:
        until(lambda: ben.events("complete"), 40)
    except AssertionError:
        assert "it keeps trying" in ben.said()
        raise Apart() from None


STORIES = [
    pytest.param(
        a_friend_whose_peer_restarts_with_no_relay_left_finds_the_other,
        marks=pytest.mark.xfail(strict=True, raises=Apart, reason="journal/bugs/net-a-restart-with-no-relay-left.md"),
    ),
    a_relayed_peer_finds_its_only_relay_again_on_another_port,
    housemates_serve_other_homes_by_their_founder_and_their_own_without_her,
    peers_on_loopback_serve_their_own_machine_without_their_founder,
    a_peer_that_joins_from_behind_its_founder_s_router_serves_other_homes,
    a_peer_that_joins_on_loopback_serves_other_machines,
    so_it_does_where_its_machine_cannot_call_its_own_outside_address,
    a_link_outlasts_a_cut_with_no_relay_left,
    a_link_that_timed_out_before_the_last_relay_left_is_made_again,
    a_friend_whose_port_was_taken_is_found_without_the_founder,
    a_peer_takes_a_relay_if_its_router_gets_another_address_once_the_founder_is_gone,
    a_relayed_peer_is_soon_back_after_it_has_heard_nothing_for_a_while,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_behind_a_router(running, story):
    running(story)
