"""A private network. Each machine is a namespace that hangs on ours, so one firewall makes every cut and every loss."""

import asyncio
import fcntl
import os
import random
import struct
import subprocess
import sys

ROUTER = "10.9.0.1"
PEER_PORT = 4001
HTTP_PORT = 8080
# Every link has these two hardware addresses, so that no machine waits for ARP after a cut.
NEAR, FAR = "02:00:00:00:00:01", "02:00:00:00:00:02"
AT_HOME, HOME_ROUTER = "192.168.0.2", "192.168.0.1"
# It translates what goes out, and drops in silence what nobody inside has asked for. Only our own calls to a gateway are let in.
HOME_RULES = f"""
table ip home {{
    chain outward {{ type nat hook postrouting priority srcnat; oifname eth0 masquerade %s; }}
    chain inward {{ type nat hook prerouting priority dstnat; iifname eth0 tcp dport {HTTP_PORT} dnat to {AT_HOME}; }}
    chain itself {{ type filter hook input priority filter; iifname eth0 drop; }}
    chain inside {{ type filter hook forward priority filter; iifname eth0 ct state new ct status ! dnat drop; }}
}}
"""
# The tools are in sbin, which an ordinary user's PATH may lack.
os.environ["PATH"] += ":/usr/sbin:/sbin"


def sandbox():
    """The start of a command that can reach nothing outside, and whose processes all end with it."""
    user = ["--map-root-user"] if os.geteuid() else []
    return ["unshare", *user, "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def why_not():
    """What keeps this machine from making such a network, if anything does."""
    try:
        attempt = subprocess.run([*sandbox(), sys.executable, __file__], text=True, capture_output=True)
    except FileNotFoundError as error:
        return str(error)
    return attempt.stderr.strip().rpartition("\n")[2] or "the sandbox failed" if attempt.returncode else None


def home_at(folder):
    """The variables that keep all of a process's files in this folder."""
    places = {f"XDG_{kind}_HOME": f"{folder}/{kind.lower()}-home" for kind in ("DATA", "STATE", "CONFIG")}
    return {"HOME": str(folder), "XDG_CACHE_HOME": f"{folder}/cache", **places}


def ip(*commands, machine=None):
    where = ["-n", machine] if machine else []
    subprocess.run(["ip", *where, "-batch", "-"], input="\n".join(commands), text=True, check=True)


def nft(rules, prefix=()):
    subprocess.run([*prefix, "nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)


class Network:
    """To be made once, inside `sandbox`. Our own calls reach every machine, whatever is cut, lost or delayed."""

    def __init__(self):
        self.ips, self.addresses = {}, 0
        # For a machine behind a router, the namespace that has its address.
        self.routers = {}
        # `ip netns` keeps its names in /run, which only the real root may write.
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
        ip("link set lo up", f"address add {ROUTER}/32 dev lo")
        with open("/proc/sys/net/ipv4/ip_forward", "w") as forwarding:
            forwarding.write("1")

    def add(self, name, address=None):
        edge = self.routers.get(name, name)
        ip(
            f"netns add {edge}",
            f"link add name v{name} address {NEAR} type veth peer name eth0 address {FAR} netns {edge}",
            f"link set v{name} up",
        )
        self._connect(name, address or self._next_address())

    def add_home(self, name, is_punchable):
        """A machine behind a router of its own. No hole can be punched in one that gives each connection a new port."""
        router = self.routers[name] = f"{name}-router"
        self.add(name)
        ip(f"netns add {name}")
        ip(
            f"link add name home type veth peer name eth0 netns {name}",
            f"address add {HOME_ROUTER}/24 dev home",
            "link set home up",
            machine=router,
        )
        ip(
            "link set lo up",
            f"address add {AT_HOME}/24 dev eth0",
            "link set eth0 up",
            f"route add default via {HOME_ROUTER}",
            machine=name,
        )
        subprocess.run([*self.prefix(router), "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward"], check=True)
        nft([HOME_RULES % ("" if is_punchable else "fully-random")], self.prefix(router))

    def renumber(self, name):
        """Gives a running machine, or its router, another address. Packets to the old one vanish."""
        ip(f"route flush dev v{name}")
        self._connect(name, self._next_address())
        return self.ips[name]

    def prefix(self, name):
        """The start of a command that runs on that machine."""
        return ["nsenter", f"--net=/run/netns/{name}"]

    def set_cuts(self, cuts):
        """Each cut drops, in silence, the packets between the machines `a` and `b`, or all others if `b` is None.

        If its `way` is "mute" it drops only what `a` sends, and if "deaf" only what `a` would receive.
        """
        rules = ["table ip cuts", "flush table ip cuts", "add chain ip cuts c { type filter hook forward priority 0; }"]
        for cut in cuts:
            a, b = links(cut["a"]), links(cut["b"]) if cut["b"] else "!= " + links(cut["a"])
            rules += [f"add rule ip cuts c iifname {a} oifname {b} drop"] * (cut["way"] != "deaf")
            rules += [f"add rule ip cuts c iifname {b} oifname {a} drop"] * (cut["way"] != "mute")
        nft(rules)

    def impair(self, delay_ms, loss):
        """Delays every packet between machines by `delay_ms` and up to a tenth more, and loses a share of them.

        A delayed packet leaves and comes back, so that a cut then parts the machines of its side `a` from each other too.
        """
        line = subprocess.Popen([sys.executable, __file__, str(delay_ms), str(loss)], stdout=subprocess.PIPE)
        assert line.stdout.readline(), "the delay line needs /dev/net/tun"
        for device in ("all", "delay"):
            with open(f"/proc/sys/net/ipv4/conf/{device}/rp_filter", "w") as filtering:
                filtering.write("0")
        ip(
            "link set delay up txqueuelen 10000",
            "route add default dev delay table 1",
            "rule add priority 1 iif lo lookup main",
            "rule add priority 2 iif delay lookup main",
            "rule add priority 3 lookup 1",
        )

    def _next_address(self):
        self.addresses += 1
        return f"10.{10 + self.addresses // 200}.{self.addresses % 200 + 1}.2"

    def _connect(self, name, address):
        self.ips[name] = address
        ip(f"route add {address}/32 dev v{name}", f"neigh add {address} lladdr {FAR} dev v{name} nud permanent")
        ip(
            "link set lo up",
            "address flush dev eth0",
            f"address add {address}/32 dev eth0",
            "link set eth0 up",
            f"route replace default via {ROUTER} dev eth0 onlink",
            f"neigh replace {ROUTER} lladdr {NEAR} dev eth0 nud permanent",
            machine=self.routers.get(name, name),
        )


def links(machines):
    return "{" + ",".join(f"v{name}" for name in machines) + "}"


def delay_line(seconds, loss):
    """Hands back, later and in order, the packets that are routed to the device `delay`. Not every kernel has netem."""
    tunsetiff, bare_ip_packets = 0x400454CA, 0x1001
    device, loop, due = os.open("/dev/net/tun", os.O_RDWR), asyncio.new_event_loop(), 0
    fcntl.ioctl(device, tunsetiff, struct.pack("16sH", b"delay", bare_ip_packets))

    def take():
        nonlocal due
        packet = os.read(device, 2048)
        if random.random() >= loss:
            due = max(due + 1e-6, loop.time() + seconds * random.uniform(1, 1.1))
            loop.call_at(due, os.write, device, packet)

    loop.add_reader(device, take)
    print(flush=True)
    loop.run_forever()


if __name__ == "__main__":
    if sys.argv[1:]:
        delay_line(float(sys.argv[1]) / 1000, float(sys.argv[2]))
    else:
        trial = Network()
        trial.add("trial")
        trial.set_cuts([{"a": ["trial"], "b": None, "way": "cut"}])
        subprocess.run([*trial.prefix("trial"), "true"], check=True)
