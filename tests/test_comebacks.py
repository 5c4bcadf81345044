"""Founders who come back before their network, by `--data` alone, or with a new identity or key. All run at once."""

import copy
import json
import shutil
import subprocess
import sys
import time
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


class Missed(Exception):
    """What a known issue's story ends in."""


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


def a_founder_who_invites_keeps_her_place_and_opens_no_port_that_she_had_kept_shut(world):
    ada, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=yes")
    again = f"serve --invite --data {world.folder}/ada"
    for place in [f"--listen 0.0.0.0:5000 --announce {ada.public_ip}:5000", f"--listen {AT_HOME}:4001"]:
        stop(first := started(world, ada, f"{again} --model {MODEL} {place}"))
        stop(second := started(world, ada, again))
        assert second.latest("invitation")["invitation"] == first.latest("invitation")["invitation"]
        assert "dnat" not in router.run("nft", "list chain inet filter prerouting_miniupnpd")


def a_port_is_forwarded_by_upnp_to_the_machine_s_new_address(world):
    ada, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=no")
    # In its secure mode, only a reboot would make the router drop the old address's mapping.
    daemon, config = world.internet.processes[-1], world.folder / "miniupnpd.conf"
    daemon.kill(), daemon.wait()
    config.write_text(config.read_text().replace("secure_mode=yes", "secure_mode=no"))
    world.internet.processes.append(subprocess.Popen(daemon.args, stderr=subprocess.DEVNULL))
    until(lambda: ":1900" in router.run("ss", "-uln"))
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    until(lambda: "by UPnP" in founder.said())
    ada.ip("address flush dev up0", "address add 192.168.0.77/32 dev up0", "route replace default via 192.168.0.1 dev up0 onlink")
    until(lambda: "192.168.0.77:4001" in router.run("nft", "list chain inet filter prerouting_miniupnpd"))


def a_founder_who_starts_before_her_network_does_not_stay_on_a_bridge_for_containers(world):
    ada = world.internet.server()
    ada.ip("address flush dev up0", "address add 172.17.0.1/16 dev lo")
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    assert "172.17.0.1" in founder.latest("listening")["address"]
    connect(ada)
    until(lambda: len(founder.events("invitation")) == 2)
    assert is_answered(world, world.internet.server(), founder.latest("invitation")["invitation"])


def data_alone_looks_an_announced_name_up_again(world):
    ada, pin = world.internet.server(), world.folder / "ada/swarm.json"
    again = f"serve --data {pin.parent}"
    stop(started(world, ada, f"{again} --model {MODEL} --listen 0.0.0.0:4001 --announce localhost:4001"))
    # As if the name had had another address then.
    pin.write_text(pin.read_text().replace("127.0.0.1", "127.0.0.2"))
    assert world.type(ada, again).latest("listening")["address"].startswith("/ip4/127.0.0.1/tcp/4001/")


def a_founder_announces_her_global_address_and_not_her_unique_local_one(world):
    for ips in [("2001:db8::5", "fd00::5"), ("fd00::5", "2001:db8::5")]:
        ada = world.internet.server()
        if "inet6" not in ada.run("ip", "address", "show", "lo"):
            pytest.skip("the kernel has no IPv6")
        ada.ip(*(f"address add {ip}/64 dev up0 nodad" for ip in ips))
        founder = world.type(ada, f"serve --model {MODEL} --listen [::]:4001")
        assert founder.latest("listening")["address"].startswith("/ip6/2001:db8::5/")


def as_of_the_last_release(data):
    pin = json.loads((data / "swarm.json").read_text())
    del pin["is_own_key"]
    (data / "swarm.json").write_text(json.dumps(pin))
    for records in list(data.parent.rglob("relay/keys")):
        shutil.rmtree(records)


def a_member_who_once_founded_a_swarm_is_still_a_member_after_an_upgrade(world):
    invitation = started(world, world.internet.server(), f"serve --invite --model {MODEL}").latest("invitation")["invitation"]
    ben, data = world.internet.server(), world.folder / "ben"
    again = f"serve --invite --data {data}"
    stop(started(world, ben, f"{again} --model {MODEL}"))
    stop(started(world, ben, f"{again} {invitation}"))
    as_of_the_last_release(data)
    assert world.type(ben, again).child.wait(PATIENCE) == 2
    (data / "swarm.key").unlink()
    started(world, ben, f"{again} {invitation}")


def passes_on_a_deleted_key_after_an_upgrade(world, came_back_by_a_friend):
    ada, data = world.internet.server(), world.folder / "ada"
    found = f"serve --invite --model {MODEL} --data {data}"
    founder = started(world, ada, found)
    old = founder.latest("invitation")["invitation"]
    if came_back_by_a_friend:
        old = started(world, world.internet.server(), f"serve --invite {old}").latest("invitation")["invitation"]
    stop(founder)
    stop(started(world, ada, f"{found} {old}"))
    as_of_the_last_release(data)
    (data / "swarm.key").unlink()
    founder = world.type(ada, f"{found} {old}")
    until(lambda: founder.events("invitation") or "nobody would be shut out" in founder.said())
    return bool(founder.events("invitation"))


def a_founder_who_ran_with_her_own_invitation_is_still_the_founder_after_an_upgrade(world):
    assert not passes_on_a_deleted_key_after_an_upgrade(world, came_back_by_a_friend=False)


def a_founder_who_names_her_model_invites_nobody_to_loopback_or_to_a_lost_address(world):
    ada = world.internet.server()
    found = f"serve --model {MODEL} --data {world.folder}/ada"
    stop(started(world, ada, f"{found} --listen 127.0.0.1:4001"))
    stop(founder := started(world, ada, f"{found} --invite"))
    assert ada.public_ip in founder.latest("listening")["address"]
    stop(started(world, ada, f"{found} --invite --listen {ada.public_ip}:4001"))
    world.internet.renumber(ada)
    assert is_answered(world, world.internet.server(), started(world, ada, f"{found} --invite").latest("invitation")["invitation"])


def a_founder_prefers_her_network_to_docker_s_bridge_though_a_container_has_called_first(world):
    ada, container = world.internet.machine(), world.internet.machine()
    ada.public_ip, container.public_ip = "10.1.0.200", "172.17.0.2"
    ada.plug(container, "docker0", "172.17.0.1", container.public_ip)
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    assert is_answered(world, container, founder.latest("invitation")["invitation"])
    world.internet.core.plug(ada, "late", "10.0.0.1", ada.public_ip)
    until(lambda: len(founder.events("invitation")) == 2)
    assert is_answered(world, world.internet.server(), founder.latest("invitation")["invitation"])
    stop(founder)
    assert ada.public_ip in started(world, ada, f"serve --invite --model {MODEL}").latest("listening")["address"]


def a_founder_on_a_switch_stays_there_when_she_tethers_a_phone(world):
    ada, ben = world.internet.neighbours(2)
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    world.internet.core.ip(f"link add name phone type veth peer name usb0 netns {ada.keeper.pid}", "link set phone up")
    ada.ip("address add 172.20.10.2/28 dev usb0", "link set usb0 up", "route add default via 172.20.10.1")
    time.sleep(3)
    assert "address has changed" not in founder.said()
    assert is_answered(world, ben, founder.latest("invitation")["invitation"])


def a_founder_who_ran_with_a_friend_s_invitation_is_still_the_founder_after_an_upgrade(world):
    if passes_on_a_deleted_key_after_an_upgrade(world, came_back_by_a_friend=True):
        raise Missed()


def a_founder_takes_a_global_address_that_comes_after_her_unique_local_one(world):
    ada = world.internet.server()
    if "inet6" not in ada.run("ip", "address", "show", "lo"):
        pytest.skip("the kernel has no IPv6")
    ada.ip("address add fd00::5/64 dev up0 nodad")
    founder = started(world, ada, f"serve --model {MODEL} --listen [::]:4001")
    ada.ip("address add 2001:db8::5/64 dev up0 nodad")
    time.sleep(5)
    if "2001:db8::5" not in founder.said():
        raise Missed()


def a_router_in_secure_mode_forwards_the_port_to_the_machine_s_new_address(world):
    ada, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=no")
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    until(lambda: "by UPnP" in founder.said())
    ada.ip("address flush dev up0", "address add 192.168.0.77/32 dev up0", "route replace default via 192.168.0.1 dev up0 onlink")
    time.sleep(10)
    if "192.168.0.77:4001" not in router.run("nft", "list chain inet filter prerouting_miniupnpd"):
        raise Missed()


def data_alone_asks_of_the_local_network_what_it_last_did(world):
    ada, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=yes")

    def is_forwarded_and_found(args):
        founder = started(world, ada, args)
        search = world.type(ada, "nearby")
        search.reader.join(PATIENCE)
        is_forwarded = "dnat" in router.run("nft", "list chain inet filter prerouting_miniupnpd")
        founder.child.terminate()
        founder.end()
        return is_forwarded, AT_HOME in str(search.lines)

    public, private = f"serve --data {world.folder}/public", f"serve --invite --data {world.folder}/private"
    for args, expected in [
        (f"{private} --model {MODEL} --no-port-mapping --no-mdns", (False, False)),
        (private, (False, False)),
        (f"{public} --model {MODEL} --listen 0.0.0.0:4001 --port-mapping", (True, True)),
        (public, (True, True)),
        (f"{public} --no-port-mapping", (False, True)),
        (public, (False, True)),
    ]:
        assert is_forwarded_and_found(args) == expected, args


def a_public_founder_follows_the_name_that_she_announces(world):
    ada, hosts = world.internet.home(is_punchable=False, forwarded_port=4001), world.folder / "hosts"
    hosts.write_text(f"{ada.public_ip} ada.test\n")
    named = copy.copy(ada)
    named.prefix = [*ada.prefix, "unshare", "--mount", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
    founder = started(world, named, f"serve --model {MODEL} --listen 0.0.0.0:4001 --announce ada.test:4001")
    member = world.type(world.internet.server(), f"serve --span 0 --join {ada.public_ip}:4001")
    member.latest("complete")
    world.internet.renumber(ada.router)
    hosts.write_text(f"{ada.router.public_ip} ada.test\n")
    until(lambda: f"is now {ada.router.public_ip}:4001" in founder.said())
    user, way_in = world.internet.server(), member.latest("listening")["address"]
    until(lambda: world.type(user, f"generate --join {way_in} --ids 1 --max-tokens 1").child.wait(PATIENCE) == 0)
    assert is_answered(world, user, way_in)


def a_founder_on_all_of_ipv6_takes_ipv4_too(world):
    for own_ipv6 in [[], ["address add 2001:db8::5/64 dev up0 nodad"]]:
        ada = world.internet.server()
        if "inet6" not in ada.run("ip", "address", "show", "lo"):
            pytest.skip("the kernel has no IPv6")
        ada.ip(*own_ipv6)
        founder = started(world, ada, f"serve --model {MODEL} --listen [::]:4001")
        assert is_answered(world, world.internet.server(), f"{ada.public_ip}:4001")
        assert ("2001:db8::5" if own_ipv6 else ada.public_ip) in founder.latest("listening")["address"]


def founder_with_only(world, interface):
    """Gives her, a machine on that interface's network, and what connects her to the internet."""
    ada, other = world.internet.machine(), world.internet.machine()
    ada.public_ip, other.public_ip = "10.1.0.200", "172.30.0.2"
    ada.plug(other, interface, "172.30.0.1", other.public_ip)
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    return founder, other, lambda: world.internet.core.plug(ada, "late", "10.0.0.1", ada.public_ip)


def a_founder_leaves_a_vpn_that_was_up_before_her_network(world):
    founder, _, connect_her = founder_with_only(world, "wg0")
    connect_her()
    until(lambda: len(founder.events("invitation")) == 2)
    assert is_answered(world, world.internet.server(), founder.latest("invitation")["invitation"])


def but_not_one_that_her_friends_have_come_by(world):
    founder, ben, connect_her = founder_with_only(world, "wg0")
    assert is_answered(world, ben, founder.latest("invitation")["invitation"])
    connect_her()
    time.sleep(3)
    assert "address has changed" not in founder.said()


def a_founder_stays_out_of_a_tunnel_whose_address_looks_public(world):
    ada, other = world.internet.machine(), world.internet.machine()
    ada.public_ip, other.public_ip = "192.168.1.5", "192.168.1.6"
    ada.plug(other, "home", ada.public_ip, other.public_ip)
    founder = started(world, ada, f"serve --invite --model {MODEL}")
    ada.plug(world.internet.machine(), "tun0", "198.18.0.1", "198.18.0.2")
    time.sleep(3)
    assert len(founder.events("invitation")) == 1
    assert is_answered(world, other, founder.latest("invitation")["invitation"])


def a_founder_on_all_of_ipv6_takes_her_global_address_when_it_comes(world):
    ada, other = world.internet.machine(), world.internet.machine()
    if "inet6" not in ada.run("ip", "address", "show", "lo"):
        pytest.skip("the kernel has no IPv6")
    ada.public_ip = "192.168.1.5"
    ada.plug(other, "home", ada.public_ip, "192.168.1.6")
    founder = started(world, ada, f"serve --invite --model {MODEL} --listen [::]:4001")
    ada.ip("address add 2001:db8::5/64 dev home nodad")
    until(lambda: "2001:db8::5" in founder.said(), 20)


def a_founder_leaves_a_bridge_with_an_unusual_name(world):
    founder, _, connect_her = founder_with_only(world, "guests")
    connect_her()
    time.sleep(5)
    if len(founder.events("invitation")) == 1:
        raise Missed()


def an_old_invitation_does_not_undo_a_new_key_unless_the_old_key_is_restored(world):
    ada, key = world.internet.server(), world.folder / "ada/swarm.key"
    found, earlier = f"serve --invite --model {MODEL} --data {key.parent}", []
    for _ in range(2):
        stop(founder := started(world, ada, found))
        earlier.append((founder.latest("invitation")["invitation"], key.read_bytes()))
        key.unlink()
    stop(newest := started(world, ada, found))
    for old, _ in earlier:
        refused = world.type(ada, f"{found} --join {old}")
        until(lambda refused=refused: refused.events("invitation") or "nobody would be shut out" in refused.said())
        assert not refused.events("invitation") and refused.child.wait(PATIENCE) == 2
    stop(again := started(world, ada, found))
    assert again.latest("invitation")["invitation"] == newest.latest("invitation")["invitation"]
    key.write_bytes(earlier[0][1])
    started(world, ada, f"{found} --join {earlier[0][0]}")


def a_founder_announces_a_spare_port_until_the_router_has_let_go_of_her_own(world):
    ada, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=no")
    daemon, founder = world.internet.processes[-1], started(world, ada, f"serve --invite --model {MODEL}")
    ada.ip("address flush dev up0", "address add 192.168.0.77/32 dev up0", "route replace default via 192.168.0.1 dev up0 onlink")
    until(lambda: f"new address, {CLAIMED}:14002" in founder.said())
    key, user = next(world.folder.rglob("swarm.key")), world.internet.server()
    assert is_answered(world, user, f"{ada.public_ip}:14002 --swarm-key {key}")
    daemon.kill(), daemon.wait()
    router.run("nft", "flush chain inet filter prerouting_miniupnpd")
    world.internet.processes.append(subprocess.Popen(daemon.args, stderr=subprocess.DEVNULL))
    until(lambda: f"new address, {CLAIMED}:4001" in founder.said(), 2 * PATIENCE)
    assert is_answered(world, user, f"{ada.public_ip}:4001 --swarm-key {key}")


STORIES = [
    a_founder_announces_a_spare_port_until_the_router_has_let_go_of_her_own,
    an_old_invitation_does_not_undo_a_new_key_unless_the_old_key_is_restored,
    pytest.param(
        a_founder_leaves_a_bridge_with_an_unusual_name,
        marks=pytest.mark.xfail(strict=True, raises=Missed, reason="journal/bugs/net-a-bridge-with-an-unusual-name.md"),
    ),
    a_founder_leaves_a_vpn_that_was_up_before_her_network,
    but_not_one_that_her_friends_have_come_by,
    a_founder_stays_out_of_a_tunnel_whose_address_looks_public,
    a_founder_on_all_of_ipv6_takes_her_global_address_when_it_comes,
    a_founder_on_all_of_ipv6_takes_ipv4_too,
    a_public_founder_follows_the_name_that_she_announces,
    data_alone_asks_of_the_local_network_what_it_last_did,
    a_founder_who_starts_before_her_network_relays_for_her_friend_once_it_is_up,
    a_founder_who_starts_before_her_router_has_its_port_forwarded_once_it_is_up,
    data_alone_listens_where_it_did_although_the_network_is_late,
    data_alone_announces_what_a_founder_was_given,
    a_founder_does_not_announce_an_address_that_is_only_for_one_link,
    those_who_joined_by_a_bare_address_find_a_founder_with_a_new_identity,
    so_does_a_gateway_that_knows_nobody_else,
    a_founder_who_has_come_back_by_a_friend_s_invitation_can_still_make_a_new_key,
    a_founder_who_has_deleted_her_key_does_not_pass_it_on_from_the_old_invitation,
    a_founder_who_invites_keeps_her_place_and_opens_no_port_that_she_had_kept_shut,
    a_port_is_forwarded_by_upnp_to_the_machine_s_new_address,
    a_founder_who_starts_before_her_network_does_not_stay_on_a_bridge_for_containers,
    data_alone_looks_an_announced_name_up_again,
    a_founder_announces_her_global_address_and_not_her_unique_local_one,
    a_member_who_once_founded_a_swarm_is_still_a_member_after_an_upgrade,
    a_founder_who_ran_with_her_own_invitation_is_still_the_founder_after_an_upgrade,
    a_founder_who_names_her_model_invites_nobody_to_loopback_or_to_a_lost_address,
    a_founder_prefers_her_network_to_docker_s_bridge_though_a_container_has_called_first,
    a_founder_on_a_switch_stays_there_when_she_tethers_a_phone,
    pytest.param(
        a_founder_who_ran_with_a_friend_s_invitation_is_still_the_founder_after_an_upgrade,
        marks=pytest.mark.xfail(strict=True, raises=Missed, reason="journal/bugs/invite-an-upgraded-founder-passes-for-a-member.md"),
    ),
    a_founder_takes_a_global_address_that_comes_after_her_unique_local_one,
    a_router_in_secure_mode_forwards_the_port_to_the_machine_s_new_address,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_coming_back(running, story):
    running(story)
