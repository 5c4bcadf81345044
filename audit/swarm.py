"""Real `relay serve` and `relay gateway` processes, one a host, and the harm that can be done to them."""

import http.client
import json
import shutil
import signal
import subprocess
import threading

from network import Host
from record import MODEL, STEP_MS

PINNED_PEERS = 92
FREE_PEERS = 12
# Two ways to tile the model, so that a lost span is often replaced by parts of others.
PINS = [(0, 6), (6, 12), (12, 18), (18, 24), (0, 8), (8, 16), (16, 24)]
# Enough for one peer alone to hold every session.
AMPLE_CACHE = 200_000
HTTP_PORT = 8080
API_KEY = "audit"
AUTHORIZATION = {"Authorization": f"Bearer {API_KEY}"}


class Node:
    def __init__(self, swarm, name, arguments):
        self.swarm, self.name, self.arguments = swarm, name, arguments
        self.host = swarm.new_host()
        self.disk = swarm.out / "disks" / name
        self.state, self.blocks, self.peer, self.address = "down", None, None, None
        self.listening = threading.Event()

    def start(self, join, wipe=False, cache=AMPLE_CACHE):
        disk = "empty" if wipe else "old" if self.disk.exists() else "new"
        if wipe:
            shutil.rmtree(self.disk)
        command = self.swarm.command(self.host, *self.arguments, "--listen", f"{self.host.ip}:4001", join=join)
        if self.arguments[0] == "serve":
            command += ["--model", MODEL, "--data", self.disk, "--cache-positions", str(cache), f"--step-ms={STEP_MS}"]
            command += ["--metrics", f"{self.host.ip}:{HTTP_PORT}"]
        else:
            command += ["--http", f"{self.host.ip}:{HTTP_PORT}", "--api-key", API_KEY]
        self.listening.clear()
        self.blocks = None
        self.become("starting")
        with open(self.swarm.out / "logs" / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.reader = threading.Thread(target=self.follow, args=[disk], daemon=True)
        self.reader.start()

    def follow(self, disk):
        for line in self.process.stdout:
            event = json.loads(line)
            if event["event"] == "listening":
                self.peer, self.address = event["peer"], event["address"]
                self.swarm.record.add("identity", node=self.name, peer=self.peer, disk=disk)
                self.become("up" if self.state == "starting" else self.state)
                self.listening.set()
            elif event["event"] in ("loading", "serving"):
                self.blocks = event["blocks"] if event["event"] == "serving" else None
                self.become(self.state)
        self.become("down", exit=self.process.wait(), unasked=self.state not in ("down", "leaving"))

    def become(self, state, **details):
        self.state = state
        self.swarm.record.add("node", node=self.name, peer=self.peer, state=state, blocks=self.blocks, **details)

    def holds(self, block):
        return self.blocks is not None and self.blocks[0] <= block < self.blocks[1]

    def metric(self, name):
        connection = http.client.HTTPConnection(self.host.ip, HTTP_PORT, timeout=30)
        connection.request("GET", "/metrics", headers=AUTHORIZATION)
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
        self.host.cut("from", "to")

    def mute(self):
        self.become("cut")
        self.host.cut("from")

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
            self.start(self.swarm.entrances(), wipe)


class Swarm:
    def __init__(self, relay, out, record):
        self.relay, self.out, self.record = relay, out, record
        self.hosts = 0
        self.callers = self.new_host()
        self.bootstraps = [Node(self, f"bootstrap{n}", ["serve", "--span", "0"]) for n in range(3)]
        pins = ["{}..{}".format(*PINS[n % len(PINS)]) for n in range(PINNED_PEERS)]
        self.pinned = [Node(self, f"pinned{n}", ["serve", "--blocks", pin]) for n, pin in enumerate(pins)]
        self.free = [Node(self, f"free{n}", ["serve", "--span", "6"]) for n in range(FREE_PEERS)]
        self.peers = self.pinned + self.free
        self.gateways = [Node(self, f"gateway{n}", ["gateway"]) for n in range(2)]

    def new_host(self):
        self.hosts += 1
        return Host(self.hosts)

    def entrances(self):
        return [node for node in self.bootstraps if node.address]

    def command(self, host, *arguments, join):
        joins = [f"--join={node.address}" for node in join]
        return [*host.prefix, self.relay, *arguments, *joins, "--json", "--threads", "1"]

    def start(self):
        for node in self.bootstraps + self.peers + self.gateways:
            node.start(self.entrances())
            if not node.listening.wait(30):
                raise SystemExit(f"{node.name} did not start; see {self.out}/logs")

    def status(self):
        command = self.command(self.callers, "status", join=self.entrances())
        return json.loads(subprocess.run(command, capture_output=True, timeout=60).stdout)
