"""Founders who come back before their network, by `--data` alone, or with a new identity or key. All run at once."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MODEL, PATIENCE, reference, until
from internet import AT_HOME
from test_friends import CLAIMED, home_whose_router_forwards
from world import all_at_once

SETTINGS = ["", "--no-verify"]
COMPLETE = """
import sys, urllib.request as web
print(web.urlopen(sys.argv[1] + "/v1/completions", b'{"prompt": [1], "temperature": 0}').read())
"""


def stop(command):
    command.child.kill()
    command.child.wait()


def started(world, machine, args):
    command = world.type(machine, args)
    command.latest("serving")
    return command


def is_answered(world, machine, way_in):
    sessions = [world.type(machine, f"generate {flags} --join {way_in} --ids 1 --max-tokens 4 --temperature 0") for flags in SETTINGS]
    return all(session.end()["digest"] == reference([1], 4)["digest"] for session in sessions)


def all_complete(machine, urls):
    with ThreadPoolExecutor() as pool:
        answers = pool.map(lambda url: machine.run(sys.executable, "-c", COMPLETE, url), urls)
    return all(reference([1], 16)["digest"] in answer for answer in answers)


def connect(machine):
    machine.ip(f"address add {machine.public_ip}/32 dev up0", "route replace default via 10.0.0.1 dev up0 onlink")


def a_founder_who_starts_before_her_network_relays_for_her_friend_once_it_is_up(world):
    ada, ben = world.internet.server(), world.internet.home(is_punchable=False)
    found = f"serve --invite --model {MODEL} --blocks 0..4"
    founder = started(world, ada, found)
    invitation = founder.latest("invitation")["invitation"]
    world.type(ben, f"serve {invitation} --blocks 4..8").latest("complete")
    stop(founder)
    ada.ip("address flush dev up0")
    founder = started(world, ada, found)
    assert founder.latest("invitation")["invitation"] != invitation
    until(lambda: "on no network yet" in founder.said())
    connect(ada)
    until(lambda: founder.latest("invitation")["invitation"] == invitation)
    founder.latest("complete")
    assert is_answered(world, world.internet.server(), invitation)


def a_founder_who_starts_before_her_router_has_its_port_forwarded_once_it_is_up(world):
    ada, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=yes")
    router.run("nft", "table ip off { chain itself { type filter hook input priority filter; drop; }; }")
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    assert AT_HOME in founder.latest("listening")["address"]
    router.run("nft", "delete table ip off")
    until(lambda: len(founder.events("invitation")) == 2)
    stop(founder)
    again = world.type(ada, f"serve --invite --model {MODEL}")
    assert CLAIMED in again.latest("listening")["address"]
    assert again.latest("invitation")["invitation"] == founder.latest("invitation")["invitation"]


def data_alone_listens_where_it_did_although_the_network_is_late(world):
    ada, user, data = world.internet.server(), world.internet.server(), world.folder / "ada"
    for ip, is_of_last_release in [("0.0.0.0", False), (ada.public_ip, False), (ada.public_ip, True)]:
        founder = started(world, ada, f"serve --model {MODEL} --data {data} --listen {ip}:4001")
        address = founder.latest("listening")["address"]
        stop(founder)
        if is_of_last_release:
            pin = json.loads((data / "swarm.json").read_text())
            del pin["listen"]
            (data / "swarm.json").write_text(json.dumps(pin))
        ada.ip("address flush dev up0")
        for is_last in (False, True):
            founder = world.type(ada, f"serve --data {data}")
            until(lambda founder=founder: "on no network yet" in founder.said() or "waiting for this machine" in founder.said())
            if not is_last:
                stop(founder)
        connect(ada)
        founder.latest("complete")
        assert is_answered(world, user, address)
        assert f"{ip}:4001" in ada.run("ss", "-Hltn")
        stop(founder)


def data_alone_announces_what_a_founder_was_given(world):
    ada = world.internet.home(is_punchable=False, forwarded_port=4001)
    data = f"serve --data {world.folder}/ada"
    founder = started(world, ada, f"{data} --model {MODEL} --listen 0.0.0.0:4001 --announce {ada.public_ip}:4001")
    address = founder.latest("listening")["address"]
    stop(founder)
    founder = started(world, ada, data)
    assert founder.latest("listening")["address"] == address
    assert is_answered(world, world.internet.server(), address)
    stop(founder)
    assert AT_HOME in world.type(ada, f"{data} --listen 0.0.0.0:4001").latest("listening")["address"]


def a_founder_does_not_announce_an_address_that_is_only_for_one_link(world):
    ada = world.internet.server()
    ada.ip("address add 169.254.7.7/32 dev lo")
    founder = world.type(ada, f"serve --model {MODEL} --listen 0.0.0.0:4001")
    assert founder.latest("listening")["address"].startswith(f"/ip4/{ada.public_ip}/")


def those_who_joined_by_a_bare_address_find_a_founder_with_a_new_identity(world):
    ada, ben, cy = world.internet.server(), world.internet.server(), world.internet.home(is_punchable=False)
    found, way_in = f"serve --model {MODEL} --blocks 0..3 --listen 0.0.0.0:4001", f"{ada.public_ip}:4001"
    founder = started(world, ada, found)
    world.type(ben, f"serve --join {way_in} --blocks 3..6")
    world.type(cy, f"serve --join {way_in} --blocks 6..8")
    founder.latest("complete")
    stop(founder)
    world.type(ada, found).latest("complete")
    assert is_answered(world, world.internet.server(), way_in)


def so_does_a_gateway_that_knows_nobody_else(world):
    ada, ben = world.internet.server(), world.internet.server()
    found = f"serve --model {MODEL} --listen 0.0.0.0:4001"
    founder = started(world, ada, found)
    urls = [world.type(ben, f"gateway {flags} --http 127.0.0.1:0 --join {ada.public_ip}:4001").latest("ready")["http"] for flags in SETTINGS]
    assert all_complete(ben, urls)
    founder.child.terminate()
    founder.end()
    started(world, ada, found)
    assert all_complete(ben, urls)


def a_founder_who_has_come_back_by_a_friend_s_invitation_can_still_make_a_new_key(world):
    ada, ben = world.internet.server(), world.internet.server()
    found = f"serve --invite --model {MODEL} --data {world.folder}/ada"
    founder = started(world, ada, found)
    old = founder.latest("invitation")["invitation"]
    friend = started(world, ben, f"serve --invite {old}")
    stop(founder)
    stop(started(world, ada, f"{found} {friend.latest('invitation')['invitation']}"))
    (world.folder / "ada/swarm.key").unlink()
    new = started(world, ada, found).latest("invitation")["invitation"]
    assert is_answered(world, world.internet.server(), new)
    assert world.type(world.internet.server(), f"status {old}").child.wait(PATIENCE) == 1


def a_founder_who_has_deleted_her_key_does_not_pass_it_on_from_the_old_invitation(world):
    for flags in ("", f"--data {world.folder}/ada"):
        ada, found = world.internet.server(), f"serve --invite --model {MODEL} {flags}"
        founder = started(world, ada, found)
        old = founder.latest("invitation")["invitation"]
        stop(founder)
        next(world.folder.rglob("swarm.key")).unlink()
        refused = world.type(ada, f"{found} --join {old}")
        assert refused.child.wait(PATIENCE) == 2 and "nobody would be shut out" in refused.said()


STORIES = [
    a_founder_who_starts_before_her_network_relays_for_her_friend_once_it_is_up,
    a_founder_who_starts_before_her_router_has_its_port_forwarded_once_it_is_up,
    data_alone_listens_where_it_did_although_the_network_is_late,
    data_alone_announces_what_a_founder_was_given,
    a_founder_does_not_announce_an_address_that_is_only_for_one_link,
    those_who_joined_by_a_bare_address_find_a_founder_with_a_new_identity,
    so_does_a_gateway_that_knows_nobody_else,
    a_founder_who_has_come_back_by_a_friend_s_invitation_can_still_make_a_new_key,
    a_founder_who_has_deleted_her_key_does_not_pass_it_on_from_the_old_invitation,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_coming_back(running, story):
    running(story)
