"""Real `relay` processes, each on a machine (a network namespace) of its own; faults; callers; and the record of it all.

What was true is taken from the faults dealt and the peers' `serving` events, never from what clients believe.
"""

import asyncio
import collections
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from asyncio import sleep
from typing import Any

from network import Network
from node import Node

# A node that takes more is killed, and has broken promise 61.
MOST_MB = 3000
LATENESS_PROBE = """
import os, time
os.nice(10)
while True:
    worst = 0
    for _ in range(50):
        before = time.monotonic(); time.sleep(0.02); worst = max(worst, time.monotonic() - before - 0.02)
    print(worst, flush=True)
"""


class World:
    def __init__(self, relay, name, seed, folder):
        self.relay, self.name, self.seed, self.folder = relay, name, seed, folder
        self.random, self.zero = random.Random(f"{name}/{seed}"), time.monotonic()
        self.model, self.n, self.vocabulary, self.flags = "seeded:12", 12, 256, []
        self.nodes, self.sessions, self.cuts, self.faults, self.tasks = [], [], [], [], []
        self.late, self.cpu, self.probes, self.errors = [], [], [], []
        self.network, self.lock, self.lies = Network(), asyncio.Lock(), []
        self.ips, self.busy, self.boots, self.current = self.network.ips, collections.Counter(), [], {}
        self.loading, self.keeps_data = True, True
        self.intruders, self.open_files = [], None
        # What a story knows of itself, if this world is one: see judge/strict.py.
        self.story: dict[str, Any] = {}
        self.spawn(self._watch_machine())

    def now(self):
        return round(time.monotonic() - self.zero, 3)

    def spawn(self, coroutine):
        def note(task):
            if not task.cancelled() and task.exception():
                self.errors.append(repr(task.exception()))

        task = asyncio.create_task(coroutine)
        task.add_done_callback(note)
        self.tasks.append(task)
        return task

    async def _watch_machine(self):
        """Each second: how late this recorder and a process of the peers' priority woke, and how busy the cores were."""
        probe = await asyncio.create_subprocess_exec(sys.executable, "-c", LATENESS_PROBE, stdout=subprocess.PIPE)
        cores, last, own = {f"cpu{c}" for c in os.sched_getaffinity(0)}, None, [0]

        async def own_lateness():
            while True:
                before = time.monotonic()
                await sleep(0.05)
                own[0] = max(own[0], time.monotonic() - before - 0.05)

        self.spawn(own_lateness())
        try:
            async for line in probe.stdout:
                self.late.append([self.now(), round(max(float(line), own[0]), 4)])
                own[0] = 0
                rows = [[int(x) for x in row.split()[1:9]] for row in open("/proc/stat") if row.split()[0] in cores]
                total, idle = sum(map(sum, rows)), sum(r[3] + r[4] for r in rows)
                if last and total > last[0]:
                    self.cpu.append([self.now(), round(1 - (idle - last[1]) / (total - last[0]), 3)])
                last = total, idle
                for node in self.nodes:
                    if node.alive and node.kind != "generate" and hasattr(node, "process"):
                        mb = node.megabytes()
                        node.facts["peak_mb"] = max(mb, node.facts.get("peak_mb", 0))
                        if mb > MOST_MB:
                            node.end("memory", signal.SIGKILL)
        finally:
            probe.kill()
            await probe.wait()

    def machine(self, name):
        if name not in self.ips:
            self.network.add(name)
        return name

    async def _firewall(self):
        async with self.lock:
            await asyncio.to_thread(self.network.set_cuts, [cut for cut in self.cuts if not cut.get("over")])

    # Nodes

    def use_model_with_end_token(self):
        """The seeded model as a checkpoint whose answers may end at any token, as a trained model's do. Callers ban that token."""
        folder = f"{self.folder}/model"
        subprocess.run([self.relay, "export", "--quiet", "--model", self.model, folder], check=True)
        config = json.load(open(f"{folder}/config.json"))
        with open(f"{folder}/config.json", "w") as file:
            json.dump({**config, "eos_token_id": 2}, file)
        self.model = folder
        return {"logit_bias": {"2": -100}}

    def verify_by_default(self) -> None:
        """Clients and gateways that start from now on are not told whether to verify."""
        del os.environ["RELAY_VERIFY"]

    def joins(self):
        return [x for address in self.boots for x in ("--join", address)]

    def _hosts_named_in(self, args):
        """The machines that these arguments join by, at an address or by an invitation."""
        ways_in = lambda n: (f"{self.ips[n.host]}:4001", n.said.get("invitation", {}).get("invitation"))
        return sorted({n.host for n in self.nodes if any(way in args for way in ways_in(n))})

    async def _run(self, name, kind, args, host=None, wait=True, fresh=True, **facts):
        """Starts a node. One that could reach nobody is started again, as its owner would."""
        for _ in range(15):
            doors = self._hosts_named_in(args)
            node = Node(self, name, kind, self.machine(host or name), args, fresh=fresh, doors=doors, **facts)
            node.recipe, self.current[name] = (args, facts), node
            if kind == "gateway":
                node.http = (self.ips[node.host], 8080)
            await node.start()
            if not wait:
                return node
            try:
                await asyncio.wait_for(node.is_ready.wait(), 60)
            except TimeoutError:
                return node
            if node.facts["ready"] or node.facts["ended_by"] != "itself":
                return node
            await sleep(2)
        return node

    async def start(self, name, kind, args, **facts):
        """Starts a node once, and waits for nothing."""
        return await self._run(name, kind, args, wait=False, **facts)

    def _serve(self, name):
        data = ["--data", f"{self.folder}/disk-{name}/data"] if self.keeps_data else []
        return ["serve", "--listen", "0.0.0.0:4001", "--no-mdns", "--no-port-mapping", *data]

    async def bootstrap(self, count=1):
        for i in range(count):
            name = f"boot{i}"
            node = await self._run(
                name, "boot", [*self._serve(name), "--span", 0, *(self.joins() or ["--model", self.model])]
            )
            self.boots.append(f"{self.ips[name]}:4001")
        return node

    async def peer(self, name, blocks=None, span=None, cache=65536, step=8, position=0.01, found=False, flags=(), **facts):
        place = ["--blocks", f"{blocks[0]}..{blocks[1]}"] if blocks else ["--span", span]
        node = await self._run(
            name,
            "peer",
            [
                *self._serve(name),
                *(["--model", self.model] if found else self.joins()),
                *place,
                "--cache-positions",
                cache,
                "--step-ms",
                step,
                "--position-ms",
                position,
                *flags,
            ],
            cache=cache,
            step=step,
            position=position,
            movable=not blocks,
            keeps_data=self.keeps_data,
            **facts,
        )
        if found:
            self.boots.append(f"{self.ips[name]}:4001")
        return node

    async def tiles(self, span, copies, **options):
        """So many holders of each run of `span` blocks."""
        first = len([n for n in self.current.values() if n.kind == "peer"])
        places = [(lo, min(lo + span, self.n)) for _ in range(copies) for lo in range(0, self.n, span)]
        return await asyncio.gather(*(self.peer(f"p{first + i}", place, **options) for i, place in enumerate(places)))

    async def gateways(self, count=1, *flags):
        first = len([n for n in self.current.values() if n.kind == "gateway"])
        names = [f"gw{first + i}" for i in range(count)]
        await asyncio.gather(
            *(
                self._run(name, "gateway", ["gateway", "--http", "0.0.0.0:8080", *self.joins(), *flags])
                for name in names
            )
        )
        await sleep(2)
        return names

    def live(self, kind="peer"):
        return [n for n in self.current.values() if n.kind == kind and n.sound]

    def holders(self, block):
        return [n for n in self.live() if n.holds(block)]

    def busiest(self, count=1, keep=1):
        """The sound peers that are in the most routes, as far as every block keeps `keep` other sound holders."""
        use = collections.Counter(hop[0] for s in self.sessions if s["ended"] is None for hop in route_of(s))
        return self.spare(sorted(self.live(), key=lambda n: -use[n.facts["peer"]]), count, keep)

    def spare(self, peers, count=1, keep=1):
        chosen = []
        for peer in peers:
            if (
                len(chosen) < count
                and peer.blocks
                and all(len([h for h in self.holders(b) if h not in chosen]) > keep for b in range(*peer.blocks))
            ):
                chosen.append(peer)
        return chosen

    # Faults. Each takes nodes, and returns when it is over.

    async def harm(self, how, nodes, seconds=10, **options):
        nodes = list(nodes)
        if not nodes:
            return
        self.faults.append([self.now(), how, [n.name for n in nodes], seconds])
        hosts = [n.host for n in nodes]
        self.busy.update(hosts)
        try:
            if how in ("cut", "mute", "deaf"):
                await self.cut(hosts, seconds, way=how, **options)
            elif how == "flap":
                end, (down, up) = self.now() + seconds, options.get("rhythm", (2, 1))
                while self.now() < end:
                    await self.cut(hosts, down * self.random.uniform(0.7, 1.3))
                    await sleep(up * self.random.uniform(0.7, 1.3))
            else:
                await asyncio.gather(*(self._harm_one(how, n, seconds, **options) for n in nodes))
        finally:
            self.busy -= collections.Counter(hosts)

    async def cut(self, hosts, seconds, way="cut", others=None):
        cut = await self.begin_cut(hosts, way, others)
        await sleep(seconds)
        await self.heal(cut)

    async def begin_cut(self, hosts, way="cut", others=None):
        cut = dict(a=hosts, b=others, way=way, t0=self.now(), t1=None)
        self.cuts.append(cut)
        await self._firewall()
        cut["sure0"] = self.now()
        return cut

    async def heal(self, cut):
        cut["over"], cut["sure1"] = True, self.now()
        await self._firewall()
        cut["t1"] = self.now()

    async def _harm_one(self, how, node, seconds, period=1.0):
        if how == "pause":
            node.freeze()
            await sleep(seconds)
            node.thaw()
        elif how == "slow":  # it runs for a tenth of each period
            node.facts["slow"].append(spell := [self.now(), None])
            while self.now() < spell[0] + seconds:
                node.signal(signal.SIGSTOP)
                await sleep(period * 0.9)
                node.signal(signal.SIGCONT)
                await sleep(period * 0.1)
            spell[1] = self.now()
        elif how == "renumber":  # the running machine gets another address
            self.cuts.append(cut := dict(a=[node.host], b=None, way="renumber", t0=self.now(), over=True))
            ip = self.network.renumber(node.host)
            cut["t1"] = cut["sure0"] = cut["sure1"] = self.now()
            if node.http:
                node.http = (ip, 8080)
            await sleep(seconds)
        else:  # kill and term stay down; restart, wipe, move, term-restart and power come back
            down = self.spawn(self.cut([node.host], seconds)) if how == "power" else None
            if down:
                await sleep(0.1)
            node.end(*(("term", signal.SIGTERM) if how.startswith("term") else ("kill", signal.SIGKILL)))
            await sleep(seconds if not down else 0)
            if down:
                await down
            if how in ("kill", "term"):
                return
            await asyncio.wait([node.reader], timeout=20)
            node.signal(signal.SIGKILL)
            if how == "wipe":
                shutil.rmtree(f"{self.folder}/disk-{node.name}", ignore_errors=True)
            await self.revive(node, host=f"m{len(self.ips)}" if how == "move" else node.host, fresh=how == "wipe")

    async def revive(self, node, host=None, fresh=False, blocks=None):
        args, facts = node.recipe
        if blocks:
            args = [
                f"{blocks[0]}..{blocks[1]}" if before == "--blocks" else arg for before, arg in zip([None, *args], args)
            ]
        return await self._run(node.name, node.kind, args, host or node.host, fresh=fresh, **facts)

    # Callers

    def ask(self, tokens, prompt=8, plain=False, **more):
        r = self.random
        draw = lambda x: r.randint(*x) if isinstance(x, tuple) else x
        ask = {
            "prompt": [r.randrange(3, self.vocabulary) for _ in range(draw(prompt))],
            "seed": r.randrange(1 << 30),
            "temperature": r.choice([0, 0.8, 0.8, 1.2]),
            "max_tokens": draw(tokens),
        }
        if not plain:
            ask.update(
                r.choice(
                    [
                        {},
                        {},
                        {},
                        {},
                        {"top_k": 20, "top_p": 0.9},
                        {"logprobs": 1},
                        {"repetition_penalty": 1.3, "frequency_penalty": 0.25, "presence_penalty": 0.5},
                    ]
                )
            )
        return {**ask, **more}

    def _open(self, via, node, ask, tag, **more):
        self.sessions.append(
            s := dict(
                id=len(self.sessions),
                via=via,
                client=node.index,
                host=node.host,
                ask=ask,
                by_default="verify" not in ask and "RELAY_VERIFY" not in os.environ,
                tag=tag,
                asked=self.now(),
                began=None,
                tokens=[],
                times=[],
                indices=[],
                notes=[],
                endings=[],
                outcome=None,
                message=None,
                digest=None,
                ended=None,
                **more,
            )
        )
        return s

    async def call(self, gateway, ask, tag="", stream=True, hang_up=None, key=None):
        """One completion. HTTP/1.0 makes the body plain lines."""
        node, writer = self.current[gateway], None
        s = self._open("stream" if stream else "whole", node, ask, tag, key=key)
        body = json.dumps(
            {**ask, **({"stream": True, "stream_options": {"include_usage": True}} if stream else {})}
        ).encode()
        path = "/v1/chat/completions" if "messages" in ask else "/v1/completions"
        try:
            reader, writer = await asyncio.open_connection(*node.http, limit=1 << 24)
            writer.write(
                f"POST {path} HTTP/1.0\r\nHost: {node.http[0]}:8080\r\nContent-Length: {len(body)}\r\n".encode()
                + (f"Authorization: Bearer {key}\r\n" if key else "").encode()
                + b"\r\n"
                + body
            )
            s["status"], s["began"] = int((await reader.readline()).split()[1]), self.now()
            while header := (await reader.readline()).strip():
                s["retry_after"] = s.get("retry_after") or header.lower().startswith(b"retry-after")
                if header.lower().startswith(b"unverified-blocks:"):
                    s["unverified_header"] = [[int(lo), int(hi)] for lo, hi in re.findall(rb"(\d+)\.\.(\d+)", header)]
            if s["status"] != 200 or not stream:
                self._part(s, json.loads(await reader.read()))
                s["outcome"] = s["outcome"] or "done"
                return s
            async for line in reader:
                if line.startswith(b": "):
                    s["notes"].append({**json.loads(line[2:]), "at": self.now(), "after": len(s["tokens"])})
                elif line.startswith(b"data: [DONE]"):
                    s["endings"].append("[DONE]")
                    s["done_after_error"], s["outcome"] = bool(s["outcome"]), s["outcome"] or "done"
                elif line.startswith(b"data: "):
                    self._part(s, json.loads(line[6:]))
                    if hang_up is not None and len(s["tokens"]) >= hang_up and not s["outcome"]:
                        s["outcome"] = "hung up"
                        break
            s["outcome"] = s["outcome"] or "broken off"
        except (OSError, IndexError, ValueError) as error:
            s["outcome"], s["message"] = "broken off", repr(error)
        finally:
            s["ended"] = self.now() if s["outcome"] else None
            if writer:
                writer.close()
        return s

    def _part(self, s, part):
        if "error" in part:
            s["outcome"], s["message"] = part["error"]["code"], part["error"]["message"]
            s["endings"].append(s["outcome"])
        for choice in part.get("choices", []):
            s["tokens"] += choice.get("token_ids", [])
            s["times"] += [self.now()] * len(choice.get("token_ids", []))
            s["text"] = s.get("text", "") + (choice.get("text") or choice.get("delta", {}).get("content") or "")
            if choice.get("finish_reason"):
                s["endings"].append("done")
                s["seed"] = choice.get("seed")
            s["digest"], s["finish"] = (
                choice.get("digest") or s["digest"],
                choice.get("finish_reason") or s.get("finish"),
            )
        for place in (part, *part.get("choices", [])):
            if "unverified_blocks" in place:
                s["unverified_field"] = place["unverified_blocks"]
        if part.get("usage"):
            s["usage"] = part["usage"]

    async def generate(self, host, ask, tag="", flags=(), doors=None):
        ask = {
            k: v
            for k, v in ask.items()
            if k in ("prompt", "seed", "temperature", "max_tokens", "top_k", "top_p", "verify")
        }
        joins = [x for door in doors for x in ("--join", f"{self.ips[door]}:4001")] if doors else self.joins()
        options = [x for k, v in ask.items() if k not in ("prompt", "verify") for x in (f"--{k.replace('_', '-')}", v)]
        node = Node(
            self,
            host,
            "generate",
            self.machine(host),
            [
                "generate",
                *joins,
                "--ids",
                ",".join(map(str, ask["prompt"])),
                *options,
                *["--verify"] * bool(ask.get("verify")),
                *flags,
            ],
        )
        node.index = len(self.nodes)
        s = self.follow(node, ask, tag, doors=doors)
        await node.start()
        await asyncio.shield(node.reader)
        s["outcome"], s["ended"], s["exit"] = s["outcome"] or "broken off", s["ended"] or self.now(), node.facts["exit"]
        return s

    def follow(self, node, ask, tag="", **more):
        """Opens a session, in which the events of this command are written down from now on."""
        s = self._open("generate", node, ask, tag, text="", **more)

        def on_event(event, at):
            if event["event"] in ("done", "error"):
                s["endings"].append(event.get("code", "done"))
            if event["event"] == "token":
                s["tokens"].append(event["id"]), s["times"].append(at), s["indices"].append(event["index"])
                s["text"] += event.get("text") or ""
            elif event["event"] == "done":
                s["outcome"], s["digest"], s["ended"] = "done", event["digest"], at
                s["trips"] = {k: event[k] for k in ("trips", "rows") if k in event}
            elif event["event"] == "error":
                s["outcome"], s["message"], s["ended"] = event["code"], event["message"], at
            else:
                s["notes"].append({**event, "at": at, "after": len(s["tokens"])})

        node.on_event = on_event
        return s

    def callers(
        self,
        places,
        count,
        tokens=(40, 160),
        prompt=(4, 60),
        tag="",
        ramp=4,
        retry=2,
        turns=1,
        think=(1, 4),
        until=None,
        keys=(None,),
        **more,
    ):
        """Keeps so many callers asking. A place is a gateway's name, or a machine's for `relay generate`."""

        async def caller(place):
            r = self.random
            await sleep(r.random() * ramp)
            history, left, key = [], r.randint(1, turns), r.choice(keys)
            while self.loading and self.now() < (until or 1e9):
                ask = self.ask(tokens, prompt, **more)
                ask["prompt"] = history + ask["prompt"]
                if place.startswith("gw"):
                    s = await self.call(
                        place,
                        ask,
                        tag,
                        stream=r.random() > 0.08,
                        key=key,
                        hang_up=r.randint(1, ask["max_tokens"]) if r.random() < 0.04 else None,
                    )
                else:
                    s = await self.generate(place, ask, tag)
                s["follows"] = bool(history)
                if s["outcome"] not in ("done", "hung up"):
                    await sleep(retry * r.uniform(0.5, 1.5))
                elif turns > 1:
                    history, left = (ask["prompt"] + s["tokens"], left - 1) if left > 1 else ([], turns)
                    await sleep(r.uniform(*think) if history else 0)

        for i in range(count):
            self.spawn(caller(places[i % len(places)]))

    async def get(self, gateway, path):
        node = self.current[gateway]
        reader, writer = await asyncio.open_connection(*node.http)
        writer.write(f"GET {path} HTTP/1.0\r\nHost: {node.http[0]}:8080\r\n\r\n".encode())
        head, _, body = (await reader.read()).partition(b"\r\n\r\n")
        writer.close()
        return int(head.split()[1]), body.decode()

    # Single questions, for the promises that are not about a session's course.

    def expect(self, promise, what, got, expected):
        """`what` says what is wrong if the two differ."""
        self.probes.append(dict(kind="question", promise=promise, what=what, at=self.now(), got=got, expected=expected))

    def expect_within(self, promise, what, start, end, limit):
        """`what` names the spell from `start` to `end`. It is granted the same slack as any other."""
        self.probes.append(dict(kind="deadline", promise=promise, what=what, at=start, end=end, limit=limit))

    async def request(self, gateway, path, body=None, method=None, key=None, headers=None, timeout=60):
        """Returns the status, or 0 if the connection broke, and the body, parsed if it is JSON."""

        def exchange():
            connection = http.client.HTTPConnection(*self.current[gateway].http, timeout=timeout)
            data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            authorization = {"Authorization": f"Bearer {key}"} if key else {}
            try:
                connection.request(
                    method or ("POST" if data else "GET"), path, data, {**authorization, **(headers or {})}
                )
                response = connection.getresponse()
                is_json = response.headers.get_content_type() == "application/json"
                if (answer := response.read()).startswith(b"\x93NUMPY"):
                    return response.status, answer
                return response.status, json.loads(answer) if is_json else answer.decode(errors="replace")
            except (OSError, http.client.HTTPException) as error:
                return 0, repr(error)
            finally:
                connection.close()

        return await asyncio.to_thread(exchange)

    async def command(self, host, *args, until=None):
        """Runs a command for at most 40 s, or until it gives that event. Returns its exit code and its last event of each kind."""
        node = Node(self, host, "command", self.machine(host), args)

        def on_event(event, _):
            if event["event"] == until:
                node.end("kill", signal.SIGKILL)

        node.on_event = on_event
        await node.start()
        await asyncio.wait([node.reader], timeout=40)
        node.end("kill", signal.SIGKILL)
        await node.reader
        return node.facts["exit"], node.said

    async def finish(self, seconds):
        """Lets the open sessions end. Then asks the quiet swarm what it says of itself."""
        self.loading, end = False, self.now() + seconds
        while self.now() < end and any(s["ended"] is None for s in self.sessions):
            await sleep(0.2)
        if all(s["ended"] is not None for s in self.sessions) and self.now() < end - 8:
            await sleep(3)
            for gateway in self.live("gateway"):
                for _ in range(2):
                    status, text = await asyncio.wait_for(self.get(gateway.name, "/health"), 10)
                    self.probes.append(
                        dict(kind="health", at=self.now(), host=gateway.host, status=status, text=text[:200])
                    )
                    await sleep(1.5 * (status != 200))
                status, text = await asyncio.wait_for(self.get(gateway.name, "/metrics"), 10)
                figures = dict(line.rsplit(" ", 1) for line in text.splitlines() if status == 200 and line[:1] != "#")
                if figures:
                    self.probes.append(
                        dict(
                            kind="metrics",
                            at=self.now(),
                            host=gateway.host,
                            open=float(figures["relay_gateway_open_sessions"]),
                            stalled=float(figures["relay_gateway_stalled_sessions"]),
                            trips={k: int(figures.get(f"relay_gateway_{k}_total", 0)) for k in ("trips", "trip_tokens", "trip_rows")},
                        )
                    )

    async def close(self):
        end = self.now()
        record = json.dumps(
            dict(
                world=self.name,
                seed=self.seed,
                model=self.model,
                blocks=self.n,
                end=end,
                flags=self.flags,
                draft=os.environ.get("RELAY_DRAFT"),
                nodes=[n.facts for n in self.nodes],
                sessions=self.sessions,
                cuts=self.cuts,
                faults=self.faults,
                late=self.late,
                cpu=self.cpu,
                cores=len(os.sched_getaffinity(0)),
                probes=self.probes,
                lies=self.lies,
                intruders=self.intruders,
                errors=self.errors,
                story=self.story,
            )
        )
        for task in self.tasks:
            task.cancel()
        started = [n for n in self.nodes if hasattr(n, "reader")]
        for node in started:
            node.signal(signal.SIGKILL)
        await asyncio.gather(*self.tasks, *(n.reader for n in started), return_exceptions=True)
        return record


def route_of(session):
    return next((n["chain"] for n in reversed(session["notes"]) if n["event"] == "route"), [])
