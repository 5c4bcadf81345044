"""A small internet of network namespaces, with home routers that run Linux's own NAT. It reaches nothing else."""

import asyncio
import fcntl
import itertools
import os
import struct
import subprocess
import sys
import time

# Like a home router, it translates what goes out, and drops in silence whatever nobody inside has asked for.
ROUTER = """
table ip router {{
    chain outward {{ type nat hook postrouting priority srcnat; oifname up0 masquerade {ports}; }}
    chain inward {{ type nat hook prerouting priority dstnat; {forward} }}
    chain itself {{ type filter hook input priority filter; iifname up0 drop; }}
    chain inside {{ type filter hook forward priority filter; iifname up0 ct state new ct status ! dnat drop; }}
}}
"""
AT_HOME = "192.168.0.2"


def why_not():
    """What keeps this machine from making such a network, if anything does."""
    rules = ROUTER.format(ports="fully-random", forward="")
    script = "ip link add name a type veth peer name b && ss -V && nft -f -"
    try:
        command = ["unshare", "--map-root-user", "--net", "sh", "-c", script]
        attempt = subprocess.run(command, input=rules, text=True, capture_output=True)
    except FileNotFoundError as error:
        return str(error)
    return attempt.stderr.strip() if attempt.returncode else None


class Machine:
    """One namespace, which lasts until its keeper's stdin closes."""

    def __init__(self, unshare):
        command = [*unshare, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward && echo && exec cat"]
        self.keeper = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.keeper.stdout.readline()
        self.prefix = ["nsenter", f"--target={self.keeper.pid}", "--user", "--net", "--preserve-credentials"]
        self.ip("link set lo up")

    def run(self, *command, input=None):
        options = dict(input=input, text=True, check=True, stdout=subprocess.PIPE, timeout=60)
        return subprocess.run([*self.prefix, *command], **options).stdout

    def ip(self, *commands):
        self.run("ip", "-batch", "-", input="\n".join(commands))

    def plug(self, other, link, own_ip, its_ip):
        """Becomes the gateway of `other`."""
        self.ip(
            f"link add name {link} type veth peer name up0 netns {other.keeper.pid}",
            f"address add {own_ip}/32 dev {link}",
            f"link set {link} up",
            f"route add {its_ip} dev {link}",
        )
        other.ip(f"address add {its_ip}/32 dev up0", "link set up0 up", f"route add default via {own_ip} dev up0 onlink")

    def connections_to(self, other):
        """How many TCP connections run straight to the address that the internet knows `other` by."""
        return len(self.run("ss", "-Htn", "state", "established", "dst", other.public_ip).splitlines())


class Internet:
    def __init__(self, delay_ms=0):
        self.core, self.numbers = Machine(["unshare", "--map-root-user", "--net"]), itertools.count(1)
        self.processes = [self.core.keeper]
        if delay_ms:
            command = [*self.core.prefix, sys.executable, __file__, str(delay_ms)]
            self.processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
            assert self.processes[-1].stdout.readline()
            self.core.ip(
                "link set delay up txqueuelen 10000",
                "route add default dev delay table 1",
                "rule add priority 2 iif delay lookup main",
                "rule add priority 3 lookup 1",
            )

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def server(self):
        """A machine that anyone can dial."""
        machine, number = self.machine(), next(self.numbers)
        machine.public_ip = f"10.1.0.{number}"
        self.core.plug(machine, f"link{number}", "10.0.0.1", machine.public_ip)
        return machine

    def home(self, is_punchable, forwarded_port=None):
        """A machine behind a router of its own. No hole can be punched in one that gives each connection a new port."""
        router, machine = self.server(), self.machine()
        router.plug(machine, "home", "192.168.0.1", AT_HOME)
        forward = f"iifname up0 tcp dport {forwarded_port} dnat to {AT_HOME};" if forwarded_port else ""
        router.run("nft", "-f", "-", input=ROUTER.format(ports="" if is_punchable else "fully-random", forward=forward))
        machine.public_ip, machine.router = router.public_ip, router
        return machine

    def neighbours(self, count):
        """Machines on one switch, which leads nowhere."""
        self.core.ip("link add name switch type bridge mcast_snooping 0", "link set switch up")
        machines = [self.machine() for _ in range(count)]
        for number, machine in enumerate(machines, 1):
            machine.public_ip = f"192.168.7.{number}"
            self.core.ip(f"link add name port{number} type veth peer name up0 netns {machine.keeper.pid}", f"link set port{number} master switch up")
            machine.ip(f"address add {machine.public_ip}/24 dev up0", "link set up0 up")
        return machines

    def renumber(self, machine, route_after_s=0):
        """Gives a server another address, as a new DHCP lease would. Packets to the old one vanish."""
        old, link = machine.public_ip, "link" + machine.public_ip.rsplit(".", 1)[1]
        self.cut(machine)
        machine.public_ip = old.replace("10.1.", "10.2.")
        self.core.ip(f"route add {machine.public_ip} dev {link}")
        steps = [f"address del {old}/32 dev up0", f"address add {machine.public_ip}/32 dev up0"]
        if route_after_s:
            machine.ip(*steps)
            time.sleep(route_after_s)
            steps = []
        machine.ip(*steps, "route replace default via 10.0.0.1 dev up0 onlink")

    def move_behind_a_router(self, machine):
        """Carries a server to a home, as one would a laptop."""
        router = self.server()
        router.run("nft", "-f", "-", input=ROUTER.format(ports="fully-random", forward=""))
        self.cut(machine)
        machine.ip("link delete up0")
        router.plug(machine, "home", "192.168.0.1", AT_HOME)
        machine.public_ip, machine.router = router.public_ip, router

    def cut(self, machine, verb="add"):
        """Drops all its packets in silence: no reset, no ICMP."""
        self.core.ip(*(f"rule {verb} priority 1 {way} {machine.public_ip} blackhole" for way in ("from", "to")))

    def narrow(self, machine, mtu):
        """Drops its larger packets in silence, both ways."""
        drops = "".join(f"ip {way} {machine.public_ip} meta length > {mtu} drop; " for way in ("saddr", "daddr"))
        self.core.run("nft", "-f", "-", input=f"table ip narrow {{ chain passing {{ type filter hook forward priority filter; {drops}}}; }}")

    def throttle(self, machine, packets_per_s):
        """Drops what it sends beyond that rate, as a tunnel does that is short of CPU."""
        drop = f"ip saddr {machine.public_ip} limit rate over {packets_per_s}/second burst 500 packets drop;"
        self.core.run("nft", "-f", "-", input=f"table ip throttle {{ chain passing {{ type filter hook forward priority filter; {drop} }}; }}")

    def heal(self, machine):
        self.cut(machine, "delete")

    def machine(self):
        machine = Machine([*self.core.prefix, "unshare", "--net"])
        self.processes.append(machine.keeper)
        return machine


def delay_line(seconds):
    """Hands back each packet that is routed to the device `delay`, that much later. Not every kernel has netem."""
    tunsetiff, bare_ip_packets = 0x400454CA, 0x1001
    device, loop = os.open("/dev/net/tun", os.O_RDWR), asyncio.new_event_loop()
    fcntl.ioctl(device, tunsetiff, struct.pack("16sH", b"delay", bare_ip_packets))
    loop.add_reader(device, lambda: loop.call_later(seconds, os.write, device, os.read(device, 2048)))
    print(flush=True)
    loop.run_forever()


if __name__ == "__main__":
    delay_line(float(sys.argv[1]) / 1000)
