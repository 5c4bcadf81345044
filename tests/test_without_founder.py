"""Friends behind routers, most of them after their founder has left. All run at once."""

import pytest
from harness import MODEL, reference, until
from test_comebacks import all_complete
from test_guests import write_wide_model
from world import all_at_once


def found(world, model=MODEL, flags=""):
    founder = world.type(world.internet.server(), f"serve --invite --model {model} --span 0 {flags}")
    return founder, f"{founder.latest('invitation')['invitation']} {flags}"


def serve(world, machine, args):
    peer = world.type(machine, f"serve --no-port-mapping --cache-positions 1024 {args}")
    until(lambda: peer.events("serving"), 120)
    return peer


def leave(peer):
    peer.child.terminate()
    peer.end()


def by_way_of(world, peer):
    """What a newcomer joins by, now that the invitation leads nowhere."""
    return f"{peer.latest('listening')['address']} --swarm-key {next(world.folder.rglob('swarm.key'))}"


def is_answered(world, machine, way_in, model=MODEL):
    session = world.type(machine, f"generate --join {way_in} --ids 1 --max-tokens 4 --temperature 0")
    return session.end()["digest"] == reference([1], 4, model=str(model))["digest"]


def a_peer_that_cannot_call_its_own_address_fetches_the_blocks_that_its_swarm_has_lost(world):
    model = write_wide_model(world.folder / "model", width=64)
    founder, invitation = found(world, model)
    serve(world, world.internet.server(), f"{invitation} --model {model} --blocks 0..4")
    doomed = [serve(world, world.internet.server(), f"{invitation} --blocks 4..8") for _ in range(2)]
    home = world.internet.home(is_punchable=False, forwarded_port=4001)
    spare = serve(world, home, f"{invitation} --span 4 --listen 0.0.0.0:4001")
    assert spare.latest("serving")["blocks"] == [0, 4]
    for peer in [founder, *doomed]:
        leave(peer)
    until(lambda: spare.latest("serving")["blocks"] == [4, 8], 120)
    assert is_answered(world, world.internet.server(), by_way_of(world, spare), model)


def with_no_relay_left_a_client_fetches_the_head_over_the_link_of_its_machine_s_peer(world):
    model = write_wide_model(world.folder / "model", width=64)
    founder, invitation = found(world, model)
    ben, cy = (world.internet.home(is_punchable=True) for _ in range(2))
    for peer in [serve(world, ben, f"{invitation} --blocks 0..4"), serve(world, cy, f"{invitation} --blocks 4..8")]:
        peer.latest("complete")
    assert is_answered(world, cy, invitation, model)
    until(lambda: ben.connections_to(cy))
    leave(founder)
    assert is_answered(world, ben, invitation, model)


def restart_the_last_relay(world, ben, flags=""):
    founder, invitation = found(world, flags=flags)
    cy, args = world.internet.home(is_punchable=False), f"{invitation} --blocks 0..4 --listen 0.0.0.0:4001"
    relay, guest = serve(world, ben, args), serve(world, cy, f"{invitation} --blocks 4..8")
    guest.latest("complete")
    leave(founder)
    until(lambda: guest.latest("circuit")["host"] == relay.latest("listening")["peer"])
    leave(relay)
    until(lambda: "nobody can reach this peer" in guest.said())
    again = serve(world, ben, args)
    again.latest("complete")
    assert is_answered(world, world.internet.server(), f"{by_way_of(world, again)} {flags}")


def a_friend_who_relays_for_the_other_serves_again_after_a_restart(world):
    restart_the_last_relay(world, world.internet.server())


def so_does_one_with_a_forwarded_port(world):
    restart_the_last_relay(world, world.internet.home(is_punchable=False, forwarded_port=4001))


def a_friend_who_comes_back_alone_gives_up_an_address_that_her_router_no_longer_has(world):
    founder, invitation = found(world)
    home, args = world.internet.home(is_punchable=False, forwarded_port=4001), f"{invitation} --blocks 0..8 --listen 0.0.0.0:4001"
    leave(serve(world, home, args))
    leave(founder)
    world.internet.renumber(home.router)
    again = serve(world, home, args)
    world.type(founder.machine, founder.args)
    until(lambda: f"is now {home.router.public_ip}:4001" in again.said())
    assert is_answered(world, world.internet.server(), invitation)


def received_bytes(machine):
    return int(machine.run("cat", "/proc/net/dev").split("up0:")[1].split()[0])


def a_slow_link_carries_little_but_the_weights_however_many_peers_have_them(world):
    model = write_wide_model(world.folder / "model", width=1024, inner=256)
    founder, invitation = found(world, model)
    for seeder in [world.type(founder.machine, f"serve {invitation} --model {model} --span 0") for _ in range(11)]:
        seeder.latest("listening")
    machine = world.internet.server()
    peer = world.type(machine, f"serve {invitation} --cache-positions 1024 --blocks 1..3 --bandwidth 1")
    until(lambda: peer.events("serving"), 300)
    assert received_bytes(machine) < 2 * peer.latest("fetching")["total_bytes"]


def a_gateway_leaves_its_place_at_a_relay_to_a_holder(world):
    founder = world.type(world.internet.server(), f"serve --invite --model {MODEL} --span 0 --guests 1")
    invitation, user = founder.latest("invitation")["invitation"], world.internet.server()
    gateway = world.type(world.internet.home(is_punchable=False), f"gateway --join {invitation} --http 127.0.0.1:0 --log relay_net::node=debug")
    until(lambda: "outcome: Ok" in gateway.said())
    serve(world, world.internet.home(is_punchable=False), f"{invitation} --blocks 0..8").latest("circuit")
    assert is_answered(world, user, invitation)
    assert all_complete(gateway.machine, [gateway.latest("ready")["http"]])


def a_friend_with_a_forwarded_port_uses_his_own_peer(world):
    _, invitation = found(world)
    ben = world.internet.home(is_punchable=False, forwarded_port=4001)
    peer = serve(world, ben, f"{invitation} --blocks 0..8 --listen 0.0.0.0:4001")
    assert ben.public_ip in peer.latest("listening")["address"]
    assert is_answered(world, ben, invitation)
    gateway = world.type(ben, f"gateway --join {invitation} --http 127.0.0.1:0")
    assert all_complete(ben, [gateway.latest("ready")["http"]])


def a_peer_joins_by_ipv4_if_the_name_has_both_versions_and_the_founder_announces_that(world):
    ada, ben = world.internet.neighbours(2)
    if "inet6" not in ada.run("ip", "address", "show", "lo"):
        pytest.skip("the kernel has no IPv6")
    for machine, ip in [(ada, "2001:db8::1"), (ben, "2001:db8::2")]:
        machine.ip(f"address add {ip}/64 dev up0 nodad")
    hosts = world.folder / "hosts"
    hosts.write_text(f"2001:db8::1 ada.test\n{ada.public_ip} ada.test\n")
    ben.prefix = [*ben.prefix, "unshare", "--mount", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
    world.type(ada, f"serve --model {MODEL} --span 0 --listen [::]:4001 --announce {ada.public_ip}:4001").latest("listening")
    for _ in range(8):
        peer = world.type(ben, "serve --join ada.test:4001 --span 0")
        assert peer.latest("listening")["address"].startswith(f"/ip4/{ben.public_ip}/")


def so_does_one_without_gossip(world):
    restart_the_last_relay(world, world.internet.server(), "--no-gossip")


STORIES = [
    a_peer_that_cannot_call_its_own_address_fetches_the_blocks_that_its_swarm_has_lost,
    with_no_relay_left_a_client_fetches_the_head_over_the_link_of_its_machine_s_peer,
    a_friend_who_relays_for_the_other_serves_again_after_a_restart,
    so_does_one_with_a_forwarded_port,
    a_friend_who_comes_back_alone_gives_up_an_address_that_her_router_no_longer_has,
    a_slow_link_carries_little_but_the_weights_however_many_peers_have_them,
    a_gateway_leaves_its_place_at_a_relay_to_a_holder,
    a_friend_with_a_forwarded_port_uses_his_own_peer,
    a_peer_joins_by_ipv4_if_the_name_has_both_versions_and_the_founder_announces_that,
    so_does_one_without_gossip,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_among_friends(running, story):
    running(story)
