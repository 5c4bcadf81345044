"""One run of one `relay` process, and what it said of itself."""

import asyncio
import contextlib
import json
import os
import pathlib
import signal
import subprocess

from network import home_at


class Node:
    """One run of one process. `facts` is its part of the record."""

    def __init__(self, world, name, kind, host, args, **facts):
        self.w, self.name, self.kind, self.host, self.args = world, name, kind, host, [str(a) for a in args]
        self.facts = dict(
            name=name,
            kind=kind,
            host=host,
            peer=None,
            started=world.now(),
            ready=None,
            ended=None,
            ended_by=None,
            exit=None,
            exited=None,
            spans=[],
            paused=[],
            slow=[],
            error=None,
            bad_lines=0,
            **facts,
        )
        self.facts["patience"] = (
            int(self.args[self.args.index("--stall-timeout") + 1][:-1]) if "--stall-timeout" in self.args else 600
        )
        self.address = self.http = self.on_event = None
        self.stdin, self.variables = subprocess.DEVNULL, {}
        self.is_ready = asyncio.Event()
        # Its last event of each kind.
        self.said = {}

    async def start(self):
        w = self.w
        self.index = len(w.nodes)
        w.nodes.append(self)
        self.log = f"{w.folder}/{self.index}-{self.name}.err"
        env = {**os.environ, **home_at(f"{w.folder}/disk-{self.name}"), "RUST_BACKTRACE": "0", "RELAY_DEVICE": "cpu"}
        with open(self.log, "w") as log:
            self.process = await asyncio.create_subprocess_exec(
                *w.network.prefix(self.host),
                *["prlimit", f"--nofile={w.open_files}"] * bool(w.open_files),
                w.relay,
                *self.args,
                *w.flags,
                "--json",
                "--threads",
                "1",
                env={**env, **self.variables},
                start_new_session=True,
                stdin=self.stdin,
                stdout=subprocess.PIPE,
                stderr=log,
                limit=1 << 24,
            )
        self.reader = asyncio.create_task(self._read())
        return self

    async def _read(self):
        f = self.facts
        async for line in self.process.stdout:
            at = self.w.now()
            try:
                event = json.loads(line)
                kind = event["event"]
            except (ValueError, KeyError):
                f["bad_lines"] += f["ended_by"] != "kill"
                continue
            self.said[kind] = event
            if self.on_event:
                self.on_event(event, at)
            if kind == "listening":
                f["peer"], f["listening"], self.address = event["peer"], at, event["address"]
            elif kind == "error":
                f["error"] = [event["code"], event["message"]]
            elif kind in ("loading", "serving"):
                if self.blocks and f["spans"][-1][1] is None:
                    f["spans"][-1][1] = at
                if kind == "serving" and event["blocks"][0] < event["blocks"][1]:
                    f["spans"].append([at, None, *event["blocks"]])
            if kind == {"peer": "serving", "boot": "listening", "gateway": "ready"}.get(self.kind):
                f["ready"] = f["ready"] or at
                self.is_ready.set()
        f["exit"], f["exited"] = await self.process.wait(), self.w.now()
        if f["ended"] is None:
            f["ended"], f["ended_by"] = f["exited"], "itself"
        text = open(self.log, errors="replace").read()
        if "panicked at" in text:
            f["panic"] = text[text.index("panicked at") :][:300]
        self.is_ready.set()

    @property
    def blocks(self):
        spans = self.facts["spans"]
        return spans[-1][2:] if spans and spans[-1][1] is None else None

    @property
    def alive(self):
        return self.facts["ended"] is None

    @property
    def sound(self):
        return self.alive and self.facts["ready"] is not None and self.host not in self.w.busy

    def holds(self, block):
        return bool(self.blocks) and self.blocks[0] <= block < self.blocks[1]

    def megabytes(self):
        return pages_of(self.process.pid) // 256

    def signal(self, number):
        if self.process.returncode is None:
            try:
                os.kill(self.process.pid, number)
            except ProcessLookupError:
                pass

    def freeze(self) -> None:
        self.facts["paused"].append([self.w.now(), None])
        self.signal(signal.SIGSTOP)

    def thaw(self) -> None:
        self.signal(signal.SIGCONT)
        for spell in self.facts["paused"]:
            spell[1] = spell[1] or self.w.now()

    def end(self, how, number):
        if self.alive:
            self.facts["ended"], self.facts["ended_by"] = self.w.now(), how
        self.signal(number)


def pages_of(pid):
    """The resident memory of a process and of its children, in which a node runs templates and grammars."""
    try:
        own = int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1])
    except (OSError, IndexError):
        return 0
    children = []
    with contextlib.suppress(OSError):
        for thread in pathlib.Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                children += (thread / "children").read_text().split()
    return own + sum(map(pages_of, children))
