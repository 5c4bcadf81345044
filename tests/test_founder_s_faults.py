"""Founders and members who move, crash or are shut out, in network namespaces. All run at once."""

import shutil

import pytest
from harness import MODEL, PATIENCE, until
from internet import AT_HOME
from test_comebacks import is_answered, started, stop
from test_friends import CLAIMED, fails, home_whose_router_forwards
from world import all_at_once


def add(world, machine, names, data):
    command = world.type(machine, f"members add {names} --data {data}")
    command.end()
    return [line["invitation"] for line in command.events("invitation")]


def is_forwarded(router):
    return "dnat" in router.run("nft", "list chain inet filter prerouting_miniupnpd")


def a_peer_whose_member_is_removed_closes_its_port(world):
    ada, data = world.internet.server(), world.folder / "data"
    ben, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=yes")
    world.type(ada, f"serve --members --model {MODEL} --span 0 --data {data}").latest("listening")
    peer = started(world, ben, f"serve {add(world, ada, 'ben', data)[0]}")
    until(lambda: is_forwarded(router) and (data / "peers" / peer.latest("listening")["peer"]).exists())
    world.type(ada, f"members remove ben --data {data}").end()
    assert "has removed `ben`" in fails(peer, 2) and not is_forwarded(router)


def a_member_s_kept_address_opens_no_port(world):
    key, (ben, router) = world.folder / "key", home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=yes")
    world.type(ben, f"key {key}").child.wait(PATIENCE)
    founder = world.type(world.internet.server(), f"serve --swarm-key {key} --model {MODEL} --span 0 --listen 0.0.0.0:4001")
    for flags in [f"--join {founder.latest('listening')['address']} --listen {AT_HOME}:4001", ""]:
        peer = started(world, ben, f"serve --swarm-key {key} --invite --data {world.folder}/data {flags}")
        assert not is_forwarded(router)
        stop(peer)


def a_founder_who_comes_back_from_a_crash_with_another_address_takes_the_spare_port(world):
    ada, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=no")
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    until(lambda: is_forwarded(router))
    stop(founder)
    ada.ip("address flush dev up0", "address add 192.168.0.77/32 dev up0", "route replace default via 192.168.0.1 dev up0 onlink")
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    until(lambda: f"new address, {CLAIMED}:14002" in founder.said())
    assert is_answered(world, world.internet.server(), f"{ada.public_ip}:14002 --swarm-key {next(world.folder.rglob('swarm.key'))}")


def a_founder_who_starts_before_her_line_with_a_new_address_calls_her_friend(world):
    ada, data = world.internet.server(), world.folder / "data"
    found = f"serve --invite --model {MODEL} --blocks 0..4 --data {data}"
    founder = started(world, ada, found)
    friend = started(world, world.internet.server(), f"serve {founder.latest('invitation')['invitation']} --blocks 4..8")
    until((data / "peers" / friend.latest("listening")["peer"]).exists)
    stop(founder)
    world.internet.renumber(ada)
    world.internet.cut(ada)
    founder = started(world, ada, found)
    world.internet.heal(ada)
    founder.latest("complete")


def a_founder_s_early_backup_finds_her_swarm_from_another_machine(world):
    old, new, data, copy = world.internet.server(), world.internet.server(), world.folder / "data", world.folder / "copy"
    found = f"serve --members --model {MODEL} --span 0 --data"
    founder = world.type(old, f"{found} {data}")
    founder.latest("listening")
    ben, eve = add(world, old, "ben eve", data)
    shutil.copytree(data, copy)
    address = started(world, world.internet.server(), f"serve {ben}").latest("listening")["address"]
    stop(founder)

    founder = world.type(new, f"{found} {copy}")
    founder.latest("listening")
    removal = world.type(new, f"members remove eve --data {copy}")
    removal.end()
    assert "--join" in removal.said()
    stop(founder)
    for flags in [f"--join {address}", ""]:
        founder = world.type(new, f"{found} {copy} {flags}")
        founder.latest("complete")
        stop(founder)
    assert "has removed `eve`" in fails(world.type(world.internet.server(), f"status --join {eve},{address}"), 2)


STORIES = [
    a_founder_s_early_backup_finds_her_swarm_from_another_machine,
    a_founder_who_starts_before_her_line_with_a_new_address_calls_her_friend,
    a_founder_who_comes_back_from_a_crash_with_another_address_takes_the_spare_port,
    a_member_s_kept_address_opens_no_port,
    a_peer_whose_member_is_removed_closes_its_port,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_after_a_fault(running, story):
    running(story)
