"""Peers and clients behind real NAT. Each story has an internet of its own, and all run at once."""

import sys
import time

import pytest
from harness import MODEL, PATIENCE, reference, run, until
from world import LONGEST_PAUSE, TOKENS, all_at_once, check, flow


def holes_are_punched_and_then_no_host_is_needed(world):
    world.found()
    guests = [world.serve(world.internet.home(is_punchable=True), f"--blocks {blocks}") for blocks in ("0..4", "4..8")]
    client = world.internet.home(is_punchable=True)
    world.until_served(client, guests)
    sessions = world.generate(client)
    flow(sessions)
    until(lambda: guests[0].machine.connections_to(guests[1].machine))
    for guest in guests:
        until(lambda: client.connections_to(guest.machine) == len(sessions))
    flow(sessions)
    for host in world.hosts.values():
        world.internet.cut(host.machine)
    flow(sessions)
    check(sessions)


def friends_behind_routers_go_on_without_their_founder(world):
    ada, ben, cy = world.internet.server(), world.internet.home(is_punchable=True), world.internet.home(is_punchable=True)
    founder = world.type(ada, f"serve --invite --model {MODEL} --span 0")
    invitation = founder.latest("invitation")["invitation"]
    peers = [world.type(home, f"serve {invitation} --blocks {blocks} --step-ms 1") for home, blocks in [(ben, "0..4"), (cy, "4..8")]]
    assert all(peer.latest("serving") and peer.latest("circuit") and peer.latest("complete") for peer in peers)
    ask = lambda home: [world.type(home, f"generate --join {invitation} --ids 0,2,3 --seed 0 --temperature 0.8 --max-tokens {TOKENS}")]
    dan = world.internet.home(is_punchable=True)
    url = world.type(dan, f"gateway {invitation}").latest("ready")["http"]
    sessions = ask(ben)
    flow(sessions, 100)
    until(lambda: dan.connections_to(ben) and dan.connections_to(cy))
    world.internet.cut(ada)
    flow(sessions)
    check(sessions)
    # A new client can reach only the peer on its own machine, and the other through that.
    check(ask(cy))
    # A gateway that has never been asked anything has links too.
    fetch = f"import urllib.request as u; print(u.urlopen('{url}/v1/completions', b'{{\"prompt\": [1], \"temperature\": 0}}').read())"
    assert reference([1], 16)["digest"] in dan.run(sys.executable, "-c", fetch)


def a_client_is_told_when_no_path_is_left(world):
    ada, ben, cy = world.internet.server(), world.internet.home(is_punchable=False), world.internet.home(is_punchable=False)
    founder = world.type(ada, f"serve --invite --model {MODEL} --span 0")
    invitation = founder.latest("invitation")["invitation"]
    assert world.type(ben, f"serve {invitation} --blocks 0..8 --step-ms 5").latest("complete")
    session = world.type(cy, f"generate --join {invitation} --ids 1 --max-tokens 5000")
    flow([session])
    founder.child.kill()
    until(lambda: "no path is left to" in session.said())


def circuits_carry_a_private_swarm_and_outlive_their_hosts(world):
    run("key", world.folder / "key")
    world.found(flags=f"--swarm-key {world.folder}/key")
    guests = [world.serve(world.internet.home(is_punchable=False), f"--blocks {blocks}") for blocks in ("0..4", "4..8")]
    client = world.internet.home(is_punchable=False)
    world.until_served(client, guests)
    # Sessions resume seconds apart, and the first must still be running when the last has outlived both losses.
    tokens = 1200
    sessions = world.generate(client, tokens=tokens)
    flow(sessions, 30)
    assert not guests[0].machine.connections_to(guests[1].machine)
    assert [card["circuit"]["relayed_percent"] for card in world.status(client).values()] == [100, 100]

    # One host falls silent, and the next crashes.
    for lose in (lambda host: world.internet.cut(host.machine), lambda host: host.child.kill()):
        lost = world.host_of(guests[0])
        lose(lost)
        until(lambda: all(world.host_of(guest) is not lost for guest in guests))
        flow(sessions, 40)
    check(sessions, tokens=tokens)


def a_forwarded_port_is_found_and_dialed_back(world):
    world.found()
    machine, client = world.internet.home(is_punchable=False, forwarded_port=4001), world.internet.home(is_punchable=False)
    reachable = world.serve(machine, "--blocks 0..4 --listen 0.0.0.0:4001 --guests 0")
    guest = world.serve(world.internet.home(is_punchable=False), "--blocks 4..8")
    assert reachable.latest("listening")["address"].startswith(f"/ip4/{machine.public_ip}/tcp/4001/")
    world.until_served(client, [reachable, guest])
    check(world.generate(client))
    # The guest dials one that can be dialed, so the steps need no host.
    until(lambda: world.status(client)[guest.latest("listening")["peer"]]["circuit"]["relayed_percent"] < 50)
    assert not reachable.events("circuit")


def weights_come_through_a_circuit(world):
    run("export", "--model", MODEL, world.folder / "model")
    world.found(model=world.folder / "model")
    founder = world.commands[0]
    guest = world.serve(world.internet.home(is_punchable=False), "--blocks 0..8")
    client = world.internet.home(is_punchable=False)
    world.until_served(client, [guest])
    founder.child.kill()
    until(lambda: world.host_of(guest) is not founder)
    newcomer = world.serve(world.internet.home(is_punchable=False), "--blocks 0..8")
    assert newcomer.latest("serving")["blocks"] == [0, 8]
    assert newcomer.latest("fetching")["bytes"] > 0


def sessions_resume_although_tcp_has_backed_off(world):
    world.found()
    peers = [world.serve(world.internet.server(), f"--blocks {blocks} --listen 0.0.0.0:4001") for blocks in ("0..4", "4..8")]
    client = world.internet.server()
    world.until_served(client, peers)
    sessions = world.generate(client, 2)
    flow(sessions)
    # TCP tries again after about 13 s, and then not for as long again.
    cut_s = 14.5
    world.internet.cut(peers[1].machine)
    time.sleep(cut_s)
    world.internet.heal(peers[1].machine)
    check(sessions, cut_s)


def a_sole_holder_that_gets_another_address_is_found_there(world):
    world.found()
    peers = [world.serve(world.internet.server(), f"--blocks {blocks} --listen 0.0.0.0:4001") for blocks in ("0..4", "4..8")]
    client = world.internet.server()
    world.until_served(client, peers)
    sessions = world.generate(client)
    flow(sessions)
    world.internet.renumber(peers[1].machine)
    flow(sessions, 40)
    check(sessions)
    check(world.generate(client, 1))


def a_peer_that_moves_behind_a_router_takes_a_relay(world):
    world.found()
    peers = [world.serve(world.internet.server(), f"--blocks {blocks} --listen 0.0.0.0:4001") for blocks in ("0..4", "4..8")]
    client = world.internet.server()
    world.until_served(client, peers)
    sessions = world.generate(client, 1)
    flow(sessions)
    world.internet.move_behind_a_router(peers[1].machine)
    # The router drops the probe's call in silence, and only its timeout tells.
    check(sessions, hole_s=5)
    check(world.generate(client, 1))


class NotFollowed(Exception):
    pass


def a_new_address_is_found_although_its_route_comes_later(world):
    world.found()
    peers = [world.serve(world.internet.server(), f"--blocks {blocks} --listen 0.0.0.0:4001") for blocks in ("0..4", "4..8")]
    client = world.internet.server()
    world.until_served(client, peers)
    sessions = world.generate(client, 1)
    flow(sessions)
    world.internet.renumber(peers[1].machine, route_after_s=1)
    try:
        until(lambda: f"is now {peers[1].machine.public_ip}:4001" in peers[1].said(), LONGEST_PAUSE)
    except AssertionError:
        raise NotFollowed() from None
    check(sessions, hole_s=1)


def follows_its_router(world, peer, within=PATIENCE):
    """Renumbers the router of a peer that holds the second half of the model, in the middle of a session."""
    other, client = world.serve(world.internet.server(), "--blocks 0..4 --listen 0.0.0.0:4001"), world.internet.server()
    world.until_served(client, [peer, other])
    sessions = world.generate(client, 1)
    flow(sessions, 40)
    world.internet.renumber(peer.machine.router)
    try:
        until(lambda: f"is now {peer.machine.router.public_ip}:4001" in peer.said(), within)
    except AssertionError:
        raise NotFollowed() from None
    # Nothing on its own machine has changed, so it learns of the change when a connection times out.
    check(sessions, hole_s=10)


def behind_a_forwarded_port(world, args=""):
    machine = world.internet.home(is_punchable=False, forwarded_port=4001)
    return world.serve(machine, f"--blocks 4..8 --listen 0.0.0.0:4001 --no-port-mapping --announce {machine.public_ip}:4001 {args}")


def a_given_address_follows_its_router(world):
    world.found()
    follows_its_router(world, behind_a_forwarded_port(world))


def a_private_founder_follows_its_router(world):
    run("key", world.folder / "key")
    world.flags = f"--swarm-key {world.folder}/key"
    founder = behind_a_forwarded_port(world, f"--model {MODEL}")
    world.flags += f" --join {founder.latest('listening')['address']}"
    follows_its_router(world, founder)


def a_public_founder_follows_its_router(world):
    founder = behind_a_forwarded_port(world, f"--model {MODEL}")
    world.flags = f"--join {founder.latest('listening')['address']}"
    follows_its_router(world, founder, within=25)


class NotRedialed(Exception):
    pass


def a_client_whose_router_gets_another_address_dials_again(world):
    world.found()
    guest, client = world.serve(world.internet.home(is_punchable=True), "--blocks 0..8"), world.internet.home(is_punchable=True)
    world.until_served(client, [guest])
    (session,) = world.generate(client, 1, tokens=1200)
    until(lambda: client.connections_to(guest.machine))
    flow([session], 100)
    world.internet.renumber(client.router)
    flow([session], 40)
    # There is no delay here. With round trips of 120 ms, the dials that follow take 2 s more.
    if session.pauses()[-1] > LONGEST_PAUSE - 2.5 or "no_holder" in [stall["reason"] for stall in session.events("stalled")]:
        raise NotRedialed(session.pauses()[-1])
    check([session], tokens=1200)


STORIES = [
    a_client_whose_router_gets_another_address_dials_again,
    a_peer_that_moves_behind_a_router_takes_a_relay,
    a_given_address_follows_its_router,
    a_private_founder_follows_its_router,
    pytest.param(
        a_public_founder_follows_its_router,
        marks=pytest.mark.xfail(strict=True, raises=NotFollowed, reason="journal/bugs/k4-public-founder-s-router.md"),
    ),
    a_sole_holder_that_gets_another_address_is_found_there,
    a_new_address_is_found_although_its_route_comes_later,
    holes_are_punched_and_then_no_host_is_needed,
    friends_behind_routers_go_on_without_their_founder,
    a_client_is_told_when_no_path_is_left,
    circuits_carry_a_private_swarm_and_outlive_their_hosts,
    a_forwarded_port_is_found_and_dialed_back,
    weights_come_through_a_circuit,
    sessions_resume_although_tcp_has_backed_off,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_behind_nat(running, story):
    running(story)
