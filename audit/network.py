"""A private network: each host is a namespace, routed through ours, where its packets can be dropped."""

import os
import subprocess
import sys

ROUTER = "10.0.0.1"


def enter_sandbox():
    """Starts this program again where it can reach nothing else, and where all its processes end with it."""
    if os.getpid() != 1:
        unshare = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    with open("/proc/sys/net/ipv4/ip_forward", "w") as forwarding:
        forwarding.write("1")
    # The last rule lets our own HTTP calls reach a gateway that is cut off from the swarm.
    ip("link set lo up", f"address add {ROUTER}/32 dev lo", "rule add priority 1 iif lo lookup main")


def ip(*commands, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Host:
    def __init__(self, number):
        self.ip = f"10.1.0.{number}"
        self.rules = []
        keeper = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        keeper.stdout.readline()
        self.prefix = ["nsenter", f"--net=/proc/{keeper.pid}/ns/net"]
        ip(
            f"link add name host{number} type veth peer name eth0 netns {keeper.pid}",
            f"link set host{number} up",
            f"route add {self.ip} dev host{number} src {ROUTER}",
        )
        ip(
            "link set lo up",
            "link set eth0 up",
            f"address add {self.ip}/32 dev eth0",
            f"route add default via {ROUTER} dev eth0 onlink",
            prefix=self.prefix,
        )

    def cut(self, *ways):
        """Drops the packets "from" it, "to" it or both, in silence: no reset, no ICMP."""
        self.rules = [f"priority 2 {way} {self.ip} blackhole" for way in ways]
        ip(*(f"rule add {rule}" for rule in self.rules))

    def heal(self):
        ip(*(f"rule delete {rule}" for rule in self.rules))
