"""Small worlds for `relay lab run --simulate`. They run in virtual time, so no verdict depends on the machine."""

import json
import os
import subprocess
import tempfile
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from harness import ENVIRONMENT, RELAY

# A promise counts as kept only if it holds on all of these. A test ends at the first that breaks it.
SEEDS = range(1, 21)
VERIFIED = {"verified": True}
PUBLIC = {"verified": True, "where_possible": True}
PROMISED_WAIT_MS = 10_000


def peers(name, blocks, count=1, **changes):
    """With a range of blocks they are pinned to it, and with a number they place themselves."""
    place = {"span": [blocks, blocks]} if isinstance(blocks, int) else {"pin": blocks}
    machine = {"step_ms": 3, "position_ms": 0.01, "cache_positions": 65536, "load_s": 0.1, "up_mbit": 1000, "down_mbit": 1000}
    return {"class": name, "count": count, **place, **machine, **changes}


def clients(count=1, name="user", **changes):
    return {"class": name, "count": count, "share": 1, "up_mbit": 1000, "down_mbit": 1000, **changes}


def load(sessions, prompt, output, **changes):
    lengths = {"prompt_tokens": {"median": prompt, "sigma": 0, "max": prompt}, "output_tokens": [output, output]}
    return {"open_sessions": sessions, **lengths, "temperature": 0.8, **changes}


def event(at_s, do, name, **more):
    return {"at_s": at_s, "do": do, "who": {"class": name}, **more}


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(it)}" for key, it in value.items()) + "}"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


@dataclass
class Run:
    """One seed's scores and history, as docs/SCENARIOS.md describes them."""

    seed: int
    scores: dict
    history: list

    @property
    def sessions(self):
        return [line for line in self.history if line["type"] == "session"]

    @property
    def refused(self):
        return [session for session in self.sessions if session["end"] == "refused"]

    def named(self, name):
        return {line["peer"] for line in self.history if line["type"] == "peer" and line["class"] == name}

    def count(self, breach):
        return self.scores["violations_by_kind"].get(breach, 0)


@dataclass
class World:
    """A scenario. Its peers and clients are in the first region unless they say otherwise."""

    blocks: int
    peers: list
    load: dict
    seconds: int
    warmup_s: int = 3
    events: list = field(default_factory=list)
    expect: dict = field(default_factory=dict)
    clients: list = field(default_factory=lambda: [clients()])
    rtt_ms: list = field(default_factory=lambda: [[10]])
    position_bytes: int = 256

    def scenario(self, seed):
        regions = [f"region{index}" for index in range(len(self.rtt_ms))]
        at_home = {"regions": [1] + [0] * (len(regions) - 1)}
        fields = {
            "seed": seed,
            "warmup_s": self.warmup_s,
            "measure_s": self.seconds - self.warmup_s,
            "tail_s": 0,
            "model": {"blocks": self.blocks, "position_bytes": self.position_bytes},
            "network": {"regions": regions, "rtt_ms": self.rtt_ms, "jitter": 0.1},
            "peers": [at_home | it for it in self.peers],
            "clients": [at_home | it for it in self.clients],
            "load": self.load,
            "events": self.events,
            "expect": self.expect,
        }
        return "".join(f"{key} = {toml(value)}\n" for key, value in fields.items())

    def run(self, seed):
        """With `REDRAW=N` in the environment the nodes make other random choices. No verdict should depend on that."""
        with tempfile.TemporaryDirectory() as folder:
            path, out = Path(folder, "world.toml"), Path(folder, "run")
            path.write_text(self.scenario(seed))
            command = [RELAY, "lab", "run", path, "--simulate", "--out", out, "--threads", "1", "--redraw", os.environ.get("REDRAW", "0")]
            done = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, check=False)
            assert done.returncode in (0, 1) and done.stdout, done.stderr
            history = [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
        run = Run(seed, json.loads(done.stdout.splitlines()[-1]), history)
        assert run.sessions and not run.count("wrong_token") and not run.count("out_of_order"), run.scores
        return run

    def runs(self):
        return map(self.run, SEEDS)


def longest_wait(session, since_ms=0):
    """In ms, between two tokens or from the last to the session's end. Time before `since_ms` does not count."""
    times = [ms for _, _, ms in session["tokens"]] + [session["ended_ms"]]
    return max((end - max(start, since_ms) for start, end in pairwise(times)), default=0)


def peers_of(chain):
    return {peer for peer, _, _ in chain}
