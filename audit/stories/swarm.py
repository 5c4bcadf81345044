"""Real `relay serve` and `relay gateway` processes, one a host, and the harm that can be done to them."""

import http.client
import itertools
import json
import shutil
import signal
import subprocess
import threading
from dataclasses import dataclass

from network import HTTP_PORT, PEER_PORT, Network

API_KEYS = ["audit", "second", "third"]


def authorization(key=API_KEYS[0]):
    return {"Authorization": f"Bearer {key}"}


@dataclass
class World:
    """A swarm's make-up, and the least load under which each act must begin."""

    model: str
    blocks: int
    pins: list
    full_load: int
    free_spans: tuple = ()
    bootstraps: int = 1
    gateways: int = 1
    step_ms: float = 0
    position_ms: float = 0
    # Peers take these factors on both costs in turn.
    slowness: tuple = (1,)
    # By default, enough for one peer alone to hold every session.
    cache_positions: int = 200_000
    # Whether so few peers hold each block that VERIFIED.md lets a peer change chains.
    few_holders: bool = True


class Host:
    def __init__(self, swarm, number):
        self.swarm, self.name, self.ip = swarm, f"host{number}", f"10.1.0.{number}"
        swarm.network.add(self.name, self.ip)
        self.prefix = swarm.network.prefix(self.name)

    def cut(self, way):
        self.swarm.cuts[self.name] = {"a": [self.name], "b": None, "way": way}
        self.swarm.network.set_cuts(self.swarm.cuts.values())

    def heal(self):
        del self.swarm.cuts[self.name]
        self.swarm.network.set_cuts(self.swarm.cuts.values())


class Node:
    def __init__(self, swarm, name, arguments, slowness=1):
        self.swarm, self.name, self.arguments, self.slowness = swarm, name, arguments, slowness
        self.host = swarm.new_host()
        self.disk = swarm.out / "disks" / name
        self.state, self.blocks, self.peer, self.address = "down", None, None, None
        self.listening = threading.Event()
        self.disk_is, self.is_locked_out = "new", False

    def start(self, join, wipe=False, cache=None):
        world = self.swarm.world
        if wipe and self.disk.exists():
            shutil.rmtree(self.disk, ignore_errors=True)
            self.disk_is = "empty"
        command = self.swarm.command(self.host, *self.arguments, "--listen", f"{self.host.ip}:{PEER_PORT}", join=join)
        if self.arguments[0] == "serve":
            command += ["--data", self.disk, f"--cache-positions={cache or world.cache_positions}"]
            command += [f"--step-ms={world.step_ms * self.slowness}"]
            command += [f"--position-ms={world.position_ms * self.slowness}"]
            command += ["--metrics", f"{self.host.ip}:{HTTP_PORT}"]
            # Only the founder has a checkpoint's file. The others fetch their blocks from the swarm.
            if world.model.startswith("seeded:") or self is self.swarm.founder:
                command += ["--model", world.model]
        else:
            command += ["--http", f"{self.host.ip}:{HTTP_PORT}", *(f"--api-key={key}" for key in API_KEYS)]
        self.listening.clear()
        self.blocks, self.is_locked_out = None, False
        self.become("starting", disk=self.disk_is, doors=[node.name for node in join])
        with open(self.swarm.out / "logs" / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.reader = threading.Thread(target=self.follow, daemon=True)
        self.reader.start()

    def follow(self):
        is_locked_out = False
        for line in self.process.stdout:
            event = json.loads(line)
            if event["event"] == "listening":
                self.peer, self.address = event["peer"], event["address"]
                self.swarm.record.add("identity", node=self.name, peer=self.peer, disk=self.disk_is)
                # Gateways keep nothing there.
                self.disk_is = "old" if self.disk.exists() else "new"
                self.become("up" if self.state == "starting" else self.state)
                self.listening.set()
            elif event["event"] in ("loading", "serving"):
                self.blocks = event["blocks"] if event["event"] == "serving" else None
                self.become(self.state)
            elif event["event"] == "error":
                is_locked_out = event["code"] == "unreachable" and self.state == "starting"
        unasked = self.state not in ("down", "leaving")
        self.become("down", exit=self.process.wait(), unasked=unasked, locked_out=is_locked_out)
        self.is_locked_out = is_locked_out

    def become(self, state, **details):
        self.state = state
        self.swarm.record.add("node", node=self.name, peer=self.peer, state=state, blocks=self.blocks, **details)

    def holds(self, block):
        return self.blocks is not None and self.blocks[0] <= block < self.blocks[1]

    def metric(self, name):
        connection = http.client.HTTPConnection(self.host.ip, HTTP_PORT, timeout=30)
        connection.request("GET", "/metrics", headers=authorization())
        lines = connection.getresponse().read().decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(name + " "))

    def kill(self):
        self.become("down")
        self.process.kill()
        self.reader.join()

    def leave(self):
        self.become("leaving")
        self.process.terminate()

    def pause(self):
        self.become("paused")
        self.process.send_signal(signal.SIGSTOP)

    def cut(self):
        self.become("cut")
        self.host.cut("cut")

    def mute(self):
        self.become("cut")
        self.host.cut("mute")

    def restore(self, wipe=False):
        """Undoes whatever was done to it."""
        if self.state == "paused":
            self.process.send_signal(signal.SIGCONT)
            self.become("up")
        elif self.state == "cut":
            self.host.heal()
            self.become("up")
        elif self.state in ("down", "leaving"):
            self.kill()
            self.start(self.swarm.entrances(but=self), wipe)


class Swarm:
    def __init__(self, relay, out, record, world):
        self.relay, self.out, self.record, self.world = relay, out, record, world
        self.network, self.hosts, self.cuts = Network(), 0, {}
        self.callers = self.new_host()
        self.bootstraps = [Node(self, f"bootstrap{n}", ["serve", "--span", "0"]) for n in range(world.bootstraps)]
        self.pinned = [
            Node(self, f"pinned{n}", ["serve", "--blocks={}..{}".format(*pin)], slowness)
            for (n, pin), slowness in zip(enumerate(world.pins), itertools.cycle(world.slowness))
        ]
        self.free = [Node(self, f"free{n}", ["serve", f"--span={span}"]) for n, span in enumerate(world.free_spans)]
        self.peers = self.pinned + self.free
        self.gateways = [Node(self, f"gateway{n}", ["gateway"]) for n in range(world.gateways)]
        self.nodes = self.bootstraps + self.peers + self.gateways
        self.founder = self.nodes[0]

    def new_host(self):
        self.hosts += 1
        return Host(self, self.hosts)

    def entrances(self, but=None):
        """Where there are no bootstrap nodes, any peer will do to join by."""
        return [node for node in self.bootstraps or self.peers if node.address and node is not but]

    def command(self, host, *arguments, join):
        joins = [f"--join={node.address}" for node in join]
        return [*host.prefix, self.relay, *arguments, *joins, "--json", "--threads", "1"]

    def start(self):
        for node in self.nodes:
            node.start(self.entrances())
            if not node.listening.wait(30):
                raise SystemExit(f"{node.name} did not start; see {self.out}/logs")

    def status(self):
        command = self.command(self.callers, "status", join=self.entrances())
        return json.loads(subprocess.run(command, capture_output=True, timeout=60).stdout)
