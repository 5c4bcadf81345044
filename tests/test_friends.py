"""Getting a swarm together, in network namespaces: invitations, the local network, and the home router. All run at once."""

import json
import os
import re
import shutil
import subprocess
import sys

import pytest
from actor import REPORT, write_actor
from harness import EXAMPLES, MODEL, PATIENCE, RELAY, TARGET, until
from internet import AT_HOME
from world import all_at_once, check, flow

FETCH = """
import sys, urllib.request as web
print(web.urlopen(web.Request(sys.argv[1], headers={"Authorization": "Bearer unused"})).read().decode())
"""
UNTIL_A_TOKEN = """
import sys, time, urllib.request as web
while b"relay_gateway_tokens_total 0" in web.urlopen(sys.argv[1]).read():
    time.sleep(0.02)
"""


def fails(command, code):
    command.reader.join(PATIENCE)
    assert command.child.wait(PATIENCE) == code
    return command.said()


def three_friends_go_from_an_invitation_to_an_agent_s_tool_call_while_one_is_killed(world):
    actor_folder = write_actor(world.folder / "actor")
    ada, ben, cy = world.internet.server(), world.internet.server(), world.internet.home(is_punchable=False)
    founder = world.type(ada, f"serve --invite --model {actor_folder} --name Ada --span 4 --step-ms 100")
    invitation = founder.latest("invitation")["invitation"]
    until(lambda: re.search(r"4 of 8 blocks have no holder: [\d.]+ MB more", founder.said()))
    founder.latest("missing")
    assert founder.events("missing")[0]["unheld"] - founder.events("missing")[0]["loading"] == 4
    assert len(invitation) < 100 and "secret" in founder.said() and "shut somebody out" in founder.said()

    victim = world.type(ben, f"serve {invitation} --name Ben --span 4")
    until(lambda: founder.events("complete") and "dial this machine directly" in victim.said())
    gateway = world.type(cy, f"gateway {invitation}")
    url = gateway.latest("ready")["http"]
    get = lambda path: json.loads(cy.run(sys.executable, "-c", FETCH, f"{url}/{path}"))

    def start_agent():
        command = [*cy.prefix, sys.executable, EXAMPLES / "openai_agents.py"]
        return subprocess.Popen(command, env={"PATH": os.environ["PATH"]}, stdout=subprocess.PIPE, text=True)

    def digests(agent):
        said, responses = agent.communicate(timeout=2 * PATIENCE)[0].splitlines()
        assert said == "".join(REPORT)
        return [get(f"v1/responses/{id}")["digest"] for id in responses.split()[1:]]

    # Cy's peer comes only once the tool call has begun through Ben's, so the kill is sure to break its chain.
    agent = start_agent()
    cy.run(sys.executable, "-c", UNTIL_A_TOKEN, f"{url}/metrics")
    victim.child.kill()
    until(lambda: get("swarm")["activity"]["stalled"])
    heir = world.type(cy, f"serve {invitation} --name Cy --span 4")
    disturbed = digests(agent)
    assert len(disturbed) == 2 and disturbed == digests(start_agent())
    assert get("swarm")["activity"]["repairs"] >= 1
    until(lambda: "reached through Ada" in heir.said())

    options = dict(env={"PATH": os.environ["PATH"], "XDG_CACHE_HOME": world.folder}, text=True, timeout=PATIENCE)
    chat = subprocess.run([*ben.prefix, RELAY, "chat", invitation], input="Hi\n/seed\n" * 2, capture_output=True, **options)
    assert chat.stdout == "Hello from a swarm!\n" * 2
    assert len(set(re.findall(r"seed was (\d+)", chat.stderr))) == 2


def an_invitation_outlasts_a_restart_but_not_a_new_key_or_another_model(world):
    ada, ben = world.internet.server(), world.internet.server()

    def found(model):
        for command in world.commands:
            command.child.kill(), command.child.wait()
        founder = world.type(ada, f"serve --invite --model {model}")
        founder.latest("serving")
        return founder.latest("invitation")["invitation"]

    invitation = found("seeded:4")
    assert "cut off" in (said := fails(world.type(ben, f"chat {invitation[:-9]}"), 2)) and invitation[:30] not in said
    assert found("seeded:4") == invitation
    assert world.type(ben, f"generate --join {invitation} --max-tokens 3 Hello").end()["event"] == "done"
    [key] = (world.folder / ada.public_ip).rglob("swarm.key")
    found(f"seeded:5 --swarm-key {key}")
    assert "to another model" in fails(world.type(ben, f"status {invitation}"), 2)
    found("seeded:5")
    assert "may have been replaced" in fails(world.type(ben, f"status {invitation}"), 1)
    key.unlink()
    assert found("seeded:4") != invitation
    assert "may have been replaced" in fails(world.type(ben, f"status {invitation}"), 1)


def a_founder_who_starts_again_is_back_among_friends_whom_it_cannot_dial(world):
    ada, ben = world.internet.server(), world.internet.home(is_punchable=False)
    found = lambda: world.type(ada, "serve --invite --model seeded:8 --span 4")
    founder = found()
    invitation = founder.latest("invitation")["invitation"]
    world.type(ben, f"serve {invitation} --span 4")
    founder.latest("complete")
    founder.child.terminate()
    founder.end()
    found().latest("complete")
    assert world.type(ben, f"generate --join {invitation} --max-tokens 3 Hello").end()["event"] == "done"


def stop(command):
    command.child.kill(), command.child.wait()


def until_remembered(folder, command):
    until(lambda: list(folder.rglob(command.latest("listening")["peer"])))


def seen_as(observer, machine, ip):
    """Makes `observer` believe, and so tell, that `machine` calls from `ip` and can be dialed there."""
    rules = f"""table ip lie {{
        chain inward {{ type nat hook input priority 100; ip saddr {machine.public_ip} snat to {ip}; }}
        chain outward {{ type nat hook output priority -100; ip daddr {ip} dnat to {machine.public_ip}; }}
    }}"""
    observer.run("nft", "-f", "-", input=rules + "\n")


def a_remembered_stranger_does_not_decide_where_a_peer_is_dialed(world):
    ada, ben, stranger = (world.internet.server() for _ in range(3))
    found = lambda: world.type(ada, f"serve --model seeded:4 --span 0 --listen 0.0.0.0:4001 --data {world.folder}/ada")
    founder = found()
    address = founder.latest("listening")["address"]
    join = lambda: world.type(ben, f"serve --join {address} --span 0")
    member, liar = join(), world.type(stranger, f"serve --join {address} --span 0")
    until_remembered(world.folder / "ada", liar)
    until_remembered(world.folder / ben.public_ip, liar)
    stop(founder), stop(member)
    seen_as(stranger, ada, "203.0.113.7")
    seen_as(stranger, ben, "203.0.113.8")

    member = join()
    assert member.latest("listening")["address"] == address, "it takes a relay, and sends others to the node that it trusts"
    stop(member)
    founder = found()
    assert founder.latest("listening")["address"] == address and "rejoining" in founder.said()


def a_gateway_only_dials_out_unless_it_is_told_to_listen(world):
    ada, ben = world.internet.server(), world.internet.server()
    address = world.type(ada, "serve --model seeded:4 --listen 0.0.0.0:4001").latest("listening")["address"]
    listens = lambda: [line.split()[3] for line in ben.run("ss", "-Hltn").splitlines()]
    url = world.type(ben, f"gateway --join {address}").latest("ready")["http"]
    until(lambda: json.loads(ben.run(sys.executable, "-c", FETCH, f"{url}/swarm"))["peers"])
    assert all(socket.startswith("127.0.0.1:") for socket in listens())
    told = world.type(ben, f"gateway --join {address} --listen 0.0.0.0:4002")
    assert told.latest("listening")["address"].startswith(f"/ip4/{ben.public_ip}/tcp/4002/")


def neighbours_find_a_swarm_with_no_address_and_join_only_when_told(world):
    ada, ben, cy = world.internet.neighbours(3)
    founder = world.type(ada, "serve --model seeded:8 --span 4 --listen 0.0.0.0:4001")
    hidden = [world.type(cy, "serve --model seeded:3"), world.type(cy, "serve --model seeded:5 --listen 0.0.0.0:0 --no-mdns")]
    world.type(cy, "serve --model seeded:6 --invite").latest("invitation")
    [command.latest("listening") for command in [founder, *hidden]]

    listing = world.type(ben, "nearby")
    listing.end()
    assert [found["model"] for found in listing.events("nearby")] == [None, "seeded:8"]
    assert listing.latest("nearby")["addresses"] == [founder.latest("listening")["address"]]
    until(lambda: founder.latest("missing")["unheld"] == 4)
    assert not founder.events("complete")
    world.type(ben, "serve --nearby")
    founder.latest("complete")

    world.type(cy, "serve --model seeded:7 --listen 0.0.0.0:0").latest("listening")
    assert "several swarms" in fails(world.type(ben, "status --nearby"), 2)


UNASKED_ANSWERS = r"""
import socket, struct, sys, time
udp, address = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), struct.pack(">HHIH4x", 1, 1, 2**31 - 1, 4)
for serial in range(0, 100_000, 50):
    names = [(b"\x3b" + b"." * 59) * 4 + b"\0"] + [b"\5%05x\xc0\x0c" % (serial + nth) for nth in range(50)]
    udp.sendto(struct.pack(">6H", 0, 0x8400, 0, len(names), 0, 0) + b"".join(name + address for name in names), (sys.argv[1], 5353))
    time.sleep(0.002)
"""
FALSE_ROUTER = r"""
import socket, sys
udp, web = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), socket.create_server(("", 5000))
udp.bind(("", 1900))
udp.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.255.255.250") + socket.inet_aton(sys.argv[1]))
print(flush=True)
udp.sendto(f"HTTP/1.1 200 OK\r\nLOCATION: http://{sys.argv[1]}:5000/\r\n\r\n".encode(), udp.recvfrom(2048)[1])
body = b'<!DOCTYPE root [<!ENTITY a "' + b"x" * 100_000 + b'">]><root>' + b"<b>&a;</b>" * 3000 + b"</root>"
caller = web.accept()[0]
caller.recv(4096)
caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
caller.recv(1)
"""


def peak_mb(command):
    with open(f"/proc/{command.child.pid}/status") as status:
        return int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) / 1000


def a_peer_keeps_nothing_that_it_hears_by_mdns_and_is_still_found(world):
    ada, stranger = world.internet.neighbours(2)
    founder = world.type(ada, "serve --model seeded:4 --listen 0.0.0.0:4001")
    founder.latest("complete")
    before = peak_mb(founder)
    stranger.run(sys.executable, "-c", UNASKED_ANSWERS, ada.public_ip)
    listing = world.type(stranger, "nearby")
    listing.end()
    assert peak_mb(founder) - before < 30
    assert [found["model"] for found in listing.events("nearby")] == ["seeded:4"]


def a_false_router_s_xml_takes_none_of_a_peer_s_memory(world):
    ada, stranger = world.internet.neighbours(2)
    ada.ip(f"route add default via {stranger.public_ip}")
    router = subprocess.Popen([*stranger.prefix, sys.executable, "-c", FALSE_ROUTER, stranger.public_ip], stdout=subprocess.PIPE)
    world.internet.processes.append(router)
    assert router.stdout.readline()
    founder = world.type(ada, "serve --model seeded:4 --listen 0.0.0.0:4001 --port-mapping")
    founder.latest("listening")
    assert peak_mb(founder) < 200


INVENTED_NODES = r"""
import itertools, socket, struct, sys, time
udp, counted = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), lambda text: bytes([len(text)]) + text
name, model = b"\1x\x0c_relay-chain\4_tcp\5local\0", "\x1b[2J\x9b\u202e\u2067" + "m" * 200
record = lambda kind, data: name + struct.pack(">HHIH", kind, 1, 120, len(data)) + data
print(flush=True)
for serial in itertools.islice(itertools.cycle(range(1, int(sys.argv[3]) + 1)), 60_000):
    texts = b"".join(counted(text.encode()) for text in [f"id={sys.argv[2]}", f"swarm={serial}", f"model={model}"])
    records = record(33, struct.pack(">3H", 0, 0, serial) + name) + record(16, texts) + record(1, bytes([192, 168, 7, 9]))
    udp.sendto(struct.pack(">6H", 0, 0x8400, 0, 3, 0, 0) + records, (sys.argv[1], 5353))
    time.sleep(0.002)
"""
COUNT_ANSWERS = r"""
import select, socket, struct, sys, time
asker, group = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2)]
asker.bind((sys.argv[2], 0))
group.bind(("224.0.0.251", 5353))
group.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("224.0.0.251") + socket.inet_aton(sys.argv[2]))
question = struct.pack(">6H", 0, 0, 1, 0, 0, 0) + b"\x0c_relay-chain\4_tcp\5local\0" + struct.pack(">2H", 12, 1)
start, answers = time.monotonic(), {asker: 0, group: 0}
while time.monotonic() - start < 3:
    asker.sendto(question, (sys.argv[1], 5353))
    for udp in select.select(answers, [], [], 0.005)[0]:
        answers[udp] += bool(udp.recv(9000))
print(answers[asker], answers[group] / (time.monotonic() - start + 0.25))
"""
SILENT_ROUTER = FALSE_ROUTER.partition("body =")[0] + "caller = web.accept()\nprint(flush=True)\nsys.stdin.read()"


def start_script(world, machine, *script):
    """Returns once the script has printed a line."""
    child = subprocess.Popen([*machine.prefix, sys.executable, "-c", *script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    world.internet.processes.append(child)
    assert child.stdout.readline()
    return child


def a_flooded_search_ends_and_shows_few_nodes_by_short_and_harmless_names(world):
    ada, stranger = world.internet.neighbours(2)
    peer = world.type(stranger, "serve --model seeded:4 --span 0").latest("listening")["peer"]
    for invented, shown in [(1, 1), (1000, 64)]:
        flood = start_script(world, stranger, INVENTED_NODES, ada.public_ip, peer, str(invented))
        listing = world.type(ada, "nearby")
        listing.end()
        assert flood.poll() is None
        assert [found["model"] for found in listing.events("nearby")] == ["[2J" + "m" * 57] * shown
        flood.kill()


def a_peer_answers_only_its_neighbours_only_by_multicast_and_only_four_times_a_second(world):
    ada, stranger = world.internet.neighbours(2)
    stranger.ip("address add 192.168.8.1/32 dev up0")
    ada.ip(f"route add 192.168.8.1 via {stranger.public_ip}")
    world.type(ada, "serve --model seeded:4 --listen 0.0.0.0:4001").latest("complete")
    ask_from = lambda ip: [*map(float, stranger.run(sys.executable, "-c", COUNT_ANSWERS, ada.public_ip, ip).split())]
    assert ask_from("192.168.8.1") == [0, 0]
    to_the_asker, to_all_per_s = ask_from(stranger.public_ip)
    assert to_the_asker == 0 < to_all_per_s <= 4


def a_router_that_falls_silent_does_not_hold_up_a_peer_s_start(world):
    ada, stranger = world.internet.neighbours(2)
    ada.ip(f"route add default via {stranger.public_ip}")
    router = start_script(world, stranger, SILENT_ROUTER, stranger.public_ip)
    founder = world.type(ada, "serve --model seeded:4 --listen 0.0.0.0:4001 --port-mapping")
    assert router.stdout.readline()
    # It has 2 s, and the rest is for a busy machine.
    until(lambda: founder.events("listening"), within=10)


def a_node_on_loopback_sends_nothing_to_its_network(world):
    machine = world.internet.home(is_punchable=True)
    machine.run("nft", "add table ip spy; add chain ip spy out { type filter hook output priority 0; }; add rule ip spy out oifname up0 counter")
    sent = lambda: int(re.search(r"packets (\d+)", machine.run("nft", "list ruleset"))[1])
    world.type(machine, "serve --model seeded:4 --invite --listen 127.0.0.1:4001").latest("complete")
    assert sent() == 0
    world.type(machine, "serve --model seeded:4 --listen 0.0.0.0:4002").latest("listening")
    # The kernel reports a joined multicast group by a timer, so that may come after the event.
    until(lambda: sent() > 0)


MINIUPNPD = shutil.which("miniupnpd", path=f"{TARGET}/miniupnpd/usr/sbin:/usr/sbin")
# What the router claims as its outside address. miniupnpd refuses all that are set aside for tests, and nothing dials this.
CLAIMED = "192.175.49.1"
FORWARDING = """
flush ruleset
table inet filter {
    chain miniupnpd {}
    chain prerouting_miniupnpd {}
    chain postrouting_miniupnpd {}
    chain inward { type nat hook prerouting priority dstnat; jump prerouting_miniupnpd; }
    chain outward { type nat hook postrouting priority srcnat; oifname up0 masquerade fully-random; }
    chain itself { type filter hook input priority filter; iifname up0 drop; }
}
"""


def home_whose_router_forwards(world, settings):
    if not MINIUPNPD:
        pytest.skip("miniupnpd is not installed")
    machine = world.internet.home(is_punchable=False)
    router, config = machine.router, world.folder / "miniupnpd.conf"
    router.ip("address del 192.168.0.1/32 dev home", "address add 192.168.0.1/24 dev home")
    router.run("nft", "-f", "-", input=FORWARDING)
    config.write_text(f"ext_ifname=up0\next_ip={CLAIMED}\nlistening_ip=home\nipv6_disable=yes\nsecure_mode=yes\n{settings}\n")
    daemon = subprocess.Popen([*router.prefix, MINIUPNPD, "-d", "-f", config, "-P", world.folder / "pid"], stderr=subprocess.DEVNULL)
    world.internet.processes.append(daemon)
    until(lambda: re.search(":1900|:5351", router.run("ss", "-uln")))
    return machine, router


def no_port_is_forwarded_unless_its_owner_has_asked(world):
    machine, router = home_whose_router_forwards(world, "enable_upnp=yes\nenable_natpmp=yes")
    server, key = world.internet.server(), world.folder / "key"
    address = world.type(server, "serve --model seeded:4 --span 0 --listen 0.0.0.0:4001").latest("listening")["address"]
    public = world.type(server, f"serve --join {address} --span 0 --invite").latest("invitation")["invitation"]
    world.type(machine, f"key {key}").child.wait(PATIENCE)
    forwarded = lambda: re.findall(r"dport (\d+)", router.run("nft", "list chain inet filter prerouting_miniupnpd"))
    for command in [
        f"serve --model seeded:4 --span 0 --listen {AT_HOME}:4001",
        "serve --model seeded:4 --span 0 --listen 0.0.0.0:4002",
        f"serve --model seeded:4 --span 0 --listen 0.0.0.0:4003 --swarm-key {key}",
        f"serve --model seeded:4 --span 0 --listen {AT_HOME}:4004 --invite",
        f"serve --join {AT_HOME}:4001 --span 0 --listen 0.0.0.0:4005 --invite",
        f"serve {public} --span 0",
        f"gateway --join {AT_HOME}:4001 --listen 0.0.0.0:4006",
        "up --model seeded:4 --peers 1 --listen 0.0.0.0:4007",
    ]:
        world.type(machine, command).latest("listening" if command.startswith("serve") else "ready")
        assert not forwarded(), command
    world.type(machine, f"serve --model seeded:4 --span 0 --listen {AT_HOME}:4008 --port-mapping").latest("listening")
    assert set(forwarded()) == {"4008"}
    in_vain = world.type(machine, "serve --model seeded:4 --span 0 --port-mapping")
    until(lambda: "no port is forwarded" in in_vain.said())


def a_home_router_is_asked_for_a_port_which_is_closed_again(world, protocol, settings):
    server, (machine, router) = world.internet.server(), home_whose_router_forwards(world, settings)
    invitation = world.type(server, "serve --model seeded:8 --span 0 --invite").latest("invitation")["invitation"]
    peer = world.type(machine, f"serve {invitation}")
    assert peer.latest("listening")["address"].startswith(f"/ip4/{machine.public_ip}/")
    peer.latest("complete")
    assert world.type(server, f"generate --join {invitation} --max-tokens 3 Hello").end()["event"] == "done"
    assert f"by {protocol}" in peer.said() and "directly" in peer.said() and not peer.events("circuit")
    assert "dnat" in router.run("nft", "list chain inet filter prerouting_miniupnpd")
    peer.child.terminate()
    peer.end()
    assert "dnat" not in router.run("nft", "list chain inet filter prerouting_miniupnpd")

    founder = world.type(machine, "serve --model seeded:8 --invite")
    assert founder.latest("listening")["address"].startswith(f"/ip4/{CLAIMED}/tcp/4001/")


def a_public_founder_follows_the_router_that_forwards_its_port(world, settings):
    if not MINIUPNPD:
        pytest.skip("miniupnpd is not installed")
    machine, member, client = world.internet.home(is_punchable=False), world.internet.server(), world.internet.server()
    router, config, link = machine.router, world.folder / "miniupnpd.conf", "link" + machine.public_ip.rsplit(".", 1)[1]
    router.ip("address del 192.168.0.1/32 dev home", "address add 192.168.0.1/24 dev home")

    def connect(ip):
        """The router starts with this address, which exists only on this world's internet, and with no mappings."""
        router.run("nft", "-f", "-", input=FORWARDING.replace("masquerade", f"snat ip to {ip}"))
        router.ip(f"address add {ip}/32 dev up0")
        world.internet.core.ip(f"route add {ip} dev {link}")
        config.write_text(f"ext_ifname=up0\next_ip={ip}\nlistening_ip=home\nipv6_disable=yes\nsecure_mode=yes\n{settings}\n")
        daemon = subprocess.Popen([*router.prefix, MINIUPNPD, "-d", "-f", config, "-P", world.folder / ip], stderr=subprocess.DEVNULL)
        world.internet.processes.append(daemon)
        until(lambda: re.search(":1900|:5351", router.run("ss", "-uln")))
        return daemon

    daemon, later = connect(CLAIMED), CLAIMED + "0"
    founder = world.serve(machine, f"--model {MODEL} --blocks 0..4 --listen 0.0.0.0:4001 --port-mapping")
    world.flags = f"--join {founder.latest('listening')['address']}"
    other = world.serve(member, "--blocks 4..8 --listen 0.0.0.0:4001")
    world.flags = f"--join {other.latest('listening')['address']}"
    founder.latest("complete")
    sessions = world.generate(client, 1, tokens=1200)
    flow(sessions)

    daemon.kill(), daemon.wait()
    world.internet.core.ip(f"route replace blackhole {CLAIMED}")
    connect(later)
    until(lambda: f"is now {later}:4001" in founder.said(), 25)
    check(sessions, hole_s=5, tokens=1200)
    check(world.generate(client, 1))


def by_upnp_to_a_new_address(world):
    a_public_founder_follows_the_router_that_forwards_its_port(world, "enable_upnp=yes\nenable_natpmp=no")


def by_nat_pmp_to_a_new_address(world):
    a_public_founder_follows_the_router_that_forwards_its_port(world, "enable_upnp=no\nenable_natpmp=yes")


def by_upnp(world):
    a_home_router_is_asked_for_a_port_which_is_closed_again(world, "UPnP", "enable_upnp=yes\nenable_natpmp=no")


def by_nat_pmp(world):
    a_home_router_is_asked_for_a_port_which_is_closed_again(world, "NAT-PMP", "enable_upnp=no\nenable_natpmp=yes")


STORIES = [
    three_friends_go_from_an_invitation_to_an_agent_s_tool_call_while_one_is_killed,
    an_invitation_outlasts_a_restart_but_not_a_new_key_or_another_model,
    a_founder_who_starts_again_is_back_among_friends_whom_it_cannot_dial,
    a_remembered_stranger_does_not_decide_where_a_peer_is_dialed,
    a_gateway_only_dials_out_unless_it_is_told_to_listen,
    neighbours_find_a_swarm_with_no_address_and_join_only_when_told,
    a_peer_keeps_nothing_that_it_hears_by_mdns_and_is_still_found,
    a_false_router_s_xml_takes_none_of_a_peer_s_memory,
    a_flooded_search_ends_and_shows_few_nodes_by_short_and_harmless_names,
    a_peer_answers_only_its_neighbours_only_by_multicast_and_only_four_times_a_second,
    a_router_that_falls_silent_does_not_hold_up_a_peer_s_start,
    a_node_on_loopback_sends_nothing_to_its_network,
    no_port_is_forwarded_unless_its_owner_has_asked,
    by_upnp,
    by_nat_pmp,
    by_upnp_to_a_new_address,
    by_nat_pmp_to_a_new_address,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_getting_together(running, story):
    running(story)
