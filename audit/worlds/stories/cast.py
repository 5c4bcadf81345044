"""A story's nodes, by name. Its faults have no set length: each lasts until the story restores the node."""

import shutil
import signal
from asyncio import sleep
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import cycle

from judge.needs import Json
from network import HTTP_PORT, PEER_PORT
from node import Node
from world import World

API_KEYS = ["audit", "second", "third"]


@dataclass
class Setting:
    """A swarm's make-up, and the least load under which each act must begin."""

    model: str
    blocks: int
    pins: Sequence[tuple[int, int]]
    full_load: int
    free_spans: Sequence[int] = ()
    bootstraps: int = 1
    gateways: int = 1
    step_ms: float = 0
    position_ms: float = 0
    # Pinned peers take these factors on both costs in turn.
    slowness: Sequence[int] = (1,)
    # By default, enough for one peer alone to hold every session.
    cache_positions: int = 200_000


class Cast:
    setting: Setting

    def __init__(self, w: World) -> None:
        self.w, it = w, self.setting
        w.model, w.n = it.model, it.blocks
        self.bootstraps = [f"bootstrap{n}" for n in range(it.bootstraps)]
        self.pinned = [f"pinned{n}" for n in range(len(it.pins))]
        self.free = [f"free{n}" for n in range(len(it.free_spans))]
        self.gateways = [f"gateway{n}" for n in range(it.gateways)]
        self.peers = self.pinned + self.free
        self.names = self.bootstraps + self.peers + self.gateways
        self.founder = self.names[0]
        places = ["--span=0"] * it.bootstraps + [f"--blocks={lo}..{hi}" for lo, hi in it.pins] + [f"--span={n}" for n in it.free_spans]
        self.places, self.slowness = dict(zip(self.names, places)), dict(zip(self.pinned, cycle(it.slowness)))
        self.paused: set[str] = set()
        self.cuts: dict[str, Json] = {}

    def node(self, name: str) -> Node:
        node: Node = self.w.current[name]
        return node

    def is_up(self, name: str) -> bool:
        return bool(self.node(name).alive and self.node(name).address) and name not in self.paused and name not in self.cuts

    def serves(self, name: str) -> bool:
        return self.is_up(name) and bool(self.node(name).blocks)

    def holding(self, block: int, names: list[str]) -> list[str]:
        return [name for name in names if self.node(name).holds(block)]

    def named(self, peer: str) -> list[str]:
        return [name for name in self.peers if self.node(name).facts["peer"] == peer]

    def entrances(self, but: str | None = None) -> list[str]:
        """Where there are no bootstrap nodes, any peer will do to join by."""
        return [name for name in self.bootstraps or self.peers if name in self.w.current and name != but]

    def joins(self, doors: list[str]) -> list[str]:
        return [word for door in doors for word in ("--join", f"{self.w.ips[door]}:{PEER_PORT}")]

    def disk(self, name: str) -> str:
        return f"{self.w.folder}/disk-{name}/data"

    async def wait_until(self, condition: Callable[[], object], limit_s: float, every_s: float = 0.25) -> None:
        """Goes on after the limit regardless: the judge sees what that left in the record."""
        deadline = self.w.now() + limit_s
        while not condition() and self.w.now() < deadline:
            await sleep(every_s)

    async def listening(self, name: str) -> None:
        await self.wait_until(lambda: self.node(name).address, 30, 0.01)

    async def start(self, name: str, doors: list[str], wipe: bool = False, cache: int | None = None) -> None:
        w, it, before = self.w, self.setting, self.w.current.get(name)
        ip, is_gateway, slowness = w.ips[w.machine(name)], name in self.gateways, self.slowness.get(name, 1)
        wipe = wipe and not is_gateway
        if wipe:
            shutil.rmtree(self.disk(name), ignore_errors=True)
        # One that never came to listen has left no identity.
        facts: Json = {"is_back": bool(before), "fresh": wipe or not before or (before.facts["fresh"] and not before.address)}
        args = ["--listen", f"{ip}:{PEER_PORT}", *self.joins(doors)]
        if is_gateway:
            args = ["gateway", *args, "--http", f"{ip}:{HTTP_PORT}", *(f"--api-key={key}" for key in API_KEYS)]
        else:
            costs = {"cache": cache or it.cache_positions, "step": it.step_ms * slowness, "position": it.position_ms * slowness}
            facts |= {**costs, "movable": name in self.free}
            args = ["serve", self.places[name], *args, "--data", self.disk(name), "--metrics", f"{ip}:{HTTP_PORT}"]
            args += [f"--cache-positions={costs['cache']}", f"--step-ms={costs['step']}", f"--position-ms={costs['position']}"]
            # Only the founder has a checkpoint's file. The others fetch their blocks from the swarm.
            args += ["--model", w.model] * (w.model.startswith("seeded:") or name == self.founder)
        node = await w.start(name, "gateway" if is_gateway else "peer" if name in self.peers else "boot", args, **facts)
        node.http, node.facts["doors"] = (ip, HTTP_PORT), doors

    async def harm(self, how: str, names: Iterable[str]) -> None:
        """`how` is kill, term, pause, cut or mute."""
        for name in names:
            node = self.node(name)
            self.w.faults.append([self.w.now(), how, [name], None])
            if how == "pause":
                self.paused.add(name)
                node.freeze()
            elif how in ("cut", "mute"):
                self.cuts[name] = await self.w.begin_cut([name], how)
            elif how == "term":
                node.end(how, signal.SIGTERM)
            else:
                node.end(how, signal.SIGKILL)
                await node.reader

    async def restore(self, name: str, wipe: bool = False) -> None:
        """Undoes whatever was done to it."""
        node = self.node(name)
        if name in self.paused:
            self.paused.remove(name)
            node.thaw()
        elif name in self.cuts:
            await self.w.heal(self.cuts.pop(name))
        elif not node.alive:
            node.facts["was_hurried"] = not node.reader.done()
            node.signal(signal.SIGKILL)
            await node.reader
            await self.start(name, self.entrances(but=name), wipe)

    async def restore_all(self, names: list[str]) -> None:
        """Every second one has lost its disk."""
        for number, name in enumerate(names):
            await self.restore(name, wipe=number % 2 == 1)

    async def metric(self, name: str, metric: str) -> float:
        _, text = await self.w.request(name, "/metrics", key=API_KEYS[0], timeout=30)
        (value,) = [float(line.split()[1]) for line in text.splitlines() if line.startswith(metric + " ")]
        return value

    async def status(self) -> dict[str, list[int]]:
        """The peers that `relay status` lists, and their blocks."""
        asked = self.w.now()
        _, said = await self.w.command("callers", "status", *self.joins(self.entrances()))
        listed = {peer["peer"]: peer["blocks"] for peer in said.get("status", {}).get("peers", [])}
        self.w.probes.append({"kind": "status", "at": asked, "end": self.w.now(), "listed": list(listed)})
        return listed
