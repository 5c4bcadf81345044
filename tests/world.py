"""A swarm on an internet of its own, and the promises to its sessions."""

import json
import os
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import ENVIRONMENT, MODEL, PATIENCE, RELAY, reference, until
from internet import Internet, why_not

# A session goes on within so many seconds, if every block has a live holder.
LONGEST_PAUSE = 10
TOKENS = 400


class Command:
    """One `relay --json` command on some machine, and each of its events with the time at which it came."""

    def __init__(self, machine, args, environment=ENVIRONMENT):
        self.machine, self.args, self.log, self.lines = machine, args, tempfile.TemporaryFile("w+"), []
        command = [*machine.prefix, RELAY, "--json", "--threads", "1", *args.split()]
        self.child = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=self.log)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.child.stdout:
            self.lines.append({"at": time.monotonic(), **json.loads(line)})

    def events(self, name):
        return [line for line in self.lines if line["event"] == name]

    def latest(self, name):
        return until(lambda: self.events(name))[-1]

    def said(self):
        """Its stderr so far."""
        return os.pread(self.log.fileno(), 1 << 20, 0).decode()

    def pauses(self):
        """Between its tokens, the shortest first."""
        times = [token["at"] for token in self.events("token")]
        return sorted(after - before for before, after in zip(times, times[1:]))

    def end(self):
        self.reader.join(PATIENCE + TOKENS)
        assert self.child.wait(PATIENCE) == 0, self.lines[-1:]
        return self.lines[-1]


class World:
    """Three peers that anyone can dial and that hold nothing, and whoever joins them."""

    def __init__(self, folder, options):
        self.internet, self.folder, self.commands, self.hosts = Internet(options.delay_ms), folder, [], {}
        self.flags, self.sessions = "", options.sessions

    def found(self, model=MODEL, flags=""):
        self.flags = flags
        for args in [f"--model {model}", "", ""]:
            host = self.serve(self.internet.server(), f"--span 0 --listen 0.0.0.0:4001 {args}")
            self.hosts[host.latest("listening")["peer"]] = host
            self.flags += f" --join {host.latest('listening')['address']}"

    def close(self):
        for command in self.commands:
            command.child.kill()
            command.child.wait()
        self.internet.close()

    def tell(self):
        for command in (command for command in self.commands if not command.events("status")):
            command.log.seek(0)
            story = [line for line in command.lines if line["event"] != "token"]
            print(f"--- {command.machine.public_ip} {command.args[:60]}", *story, command.log.read(), sep="\n")
            if pauses := command.pauses():
                print(f"{pauses[len(pauses) // 2] * 1000:.0f} ms a token, longest pause {pauses[-1]:.1f} s")

    def start(self, machine, args):
        self.commands.append(Command(machine, f"{args} {self.flags}"))
        return self.commands[-1]

    def type(self, machine, args):
        """Starts a command with no further flags, as a user with a home folder of their own on that machine."""
        home = self.folder / machine.public_ip
        environment = {**ENVIRONMENT, "XDG_CACHE_HOME": str(home), "XDG_STATE_HOME": str(home / "state")}
        self.commands.append(Command(machine, args, environment))
        return self.commands[-1]

    def serve(self, machine, args):
        return self.start(machine, f"serve --step-ms 1 --data {tempfile.mkdtemp(dir=self.folder)} {args}")

    def status(self, machine):
        return {peer["peer"]: peer for peer in self.start(machine, "status").end()["peers"]}

    def until_served(self, machine, peers):
        """Waits until a client on `machine` would find all of `peers`, and a way to each."""
        names = {peer.latest("listening")["peer"]: peer for peer in peers}
        is_ready = lambda name, card: card["state"] == "serving" and ("host" in card) == (
            names[name].machine.public_ip not in names[name].latest("listening")["address"]
        )
        until(lambda: sum(is_ready(*peer) for peer in self.status(machine).items() if peer[0] in names) == len(names))

    def generate(self, machine, count=None, tokens=TOKENS):
        ask = lambda seed: f"generate --ids {seed},2,3 --seed {seed} --temperature 0.8 --max-tokens {tokens}"
        return [self.start(machine, ask(seed)) for seed in range(count or self.sessions)]

    def host_of(self, guest):
        return self.hosts[guest.latest("circuit")["host"]]


def all_at_once(request, tmp_path_factory):
    """For a module's fixture. Starts each chosen `story` in a world of its own, and gives a function that awaits one."""
    if reason := why_not():
        pytest.skip(f"NAT needs network namespaces, iproute2 and nftables: {reason}")
    chosen = [item.callspec.params["story"] for item in request.session.items if item.module is request.module]
    worlds = {story: World(tmp_path_factory.mktemp("nat"), request.config.option) for story in chosen}

    def finish(story):
        try:
            outcomes[story].result()
        finally:
            worlds[story].tell()

    with ThreadPoolExecutor(len(worlds)) as pool:
        try:
            outcomes = {story: pool.submit(story, world) for story, world in worlds.items()}
            yield finish
        finally:
            for world in worlds.values():
                world.close()


def flow(sessions, tokens=10):
    """Waits until each session has had so many more tokens, which shows that none was over."""
    for session, had in [(session, len(session.events("token"))) for session in sessions]:
        until(lambda: len(session.events("token")) >= had + tokens)


def check(sessions, hole_s=0, tokens=TOKENS):
    for seed, session in enumerate(sessions):
        expected = reference([seed, 2, 3], tokens, seed=seed, temperature=0.8)
        assert session.end()["digest"] == expected["digest"]
        delivered = session.events("token")
        assert [(token["index"], token["id"]) for token in delivered] == list(enumerate(expected["tokens"]))
        assert session.pauses()[-1] < hole_s + LONGEST_PAUSE
