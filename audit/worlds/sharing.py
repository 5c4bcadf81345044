"""Worlds in which several keys, and a batch, share a gateway whose swarm has too little room for them all."""

import asyncio
import json
import re
import signal
from asyncio import sleep
from pathlib import Path

from node import Node
from world import World

from .claims import Claims, proof
from .common import overlapping, world
from .drafts import FEW

KEYS = "[ada]\nkey = 'ada'\n[ben]\nkey = 'ben'\n"


async def shared_gateway(w: World) -> tuple[str, Path]:
    (keys := Path(w.folder, "keys.toml")).write_text(KEYS)
    await w.bootstrap()
    await w.tiles(6, 3, step=4, cache=1500)
    return (await w.gateways(1, "--keys-file", keys))[0], keys


@world
async def turns(w: World) -> None:
    """One key's crowd fills the swarm beside another key's two callers, while peers fail. Then the file of keys changes."""
    gateway, keys = await shared_gateway(w)
    w.callers([gateway], 60, tokens=(30, 60), prompt=(60, 120), keys=("ada",), until=w.now() + 55)
    w.callers([gateway], 2, tokens=(10, 30), prompt=(60, 120), keys=("ben",), until=w.now() + 55)
    await sleep(12)
    for how in w.random.sample(["restart", "pause", "cut"], 3):
        await w.harm(how, w.busiest(), 6)
        await sleep(8)
    await sleep(20)
    refused = {s["key"] for s in w.sessions if s["outcome"] == "busy"}
    w.expect("104", "a key is refused beside another's crowd", "ben" in refused, False)
    if "ada" not in refused:
        w.errors.append("the crowd never filled the swarm")
    await change_keys(w, gateway, keys)


async def change_keys(w: World, gateway: str, keys: Path) -> None:
    async def change(text: str, let_in: list[str]) -> None:
        (draft := keys.with_suffix(".new")).write_text(text)
        draft.replace(keys)
        await sleep(1.3)
        got = [key for key in ("", "ada", "ben", "cy") if (await w.request(gateway, "/v1/models", key=key))[0] == 200]
        w.expect("102", "other keys are let in than the file has", got, let_in)

    async def metric(name: str) -> list[str]:
        return re.findall(rf"^relay_{re.escape(name)} (\d+)", (await w.request(gateway, "/metrics", key="ben"))[1], re.MULTILINE)

    await change(f"{KEYS}[cy]\nkey = 'cy'\nmax_sessions = 1\n", ["ada", "ben", "cy"])
    both = await asyncio.gather(*(w.call(gateway, w.ask(30), key="cy") for _ in range(2)))
    first, second = sorted(s["times"] for s in both)
    w.expect("103", "a key has more sessions than its limit", first[-1] <= second[0], True)
    w.expect("103", "a key's usage is false", await metric('key_tokens_total{key="cy"}'), ["60"])
    last = w.spawn(w.call(gateway, w.ask(150, temperature=1.2), key="cy"))
    await sleep(1)
    await change(KEYS, ["ada", "ben"])
    w.expect("102", "a removed key's answer does not finish", (await last)["outcome"], "done")
    await change("[ada", ["ada", "ben"])
    w.expect("102", "a wrong file is not told of", await metric("gateway_keys_file_stale"), ["1"])
    await change("", [])
    await w.finish(20)


@world
async def batches(w: World) -> None:
    """A batch fills the swarm beside another key's callers. It is killed again and again, while peers fail and its gateway restarts."""
    gateway, _ = await shared_gateway(w)
    w.callers([gateway], 2, tokens=(10, 30), prompt=(60, 120), keys=("ben",), until=w.now() + 25)
    asks = {f"q{i}": w.ask((10, 40), (20, 120), **w.random.choice([{}, FEW])) for i in range(700)}
    lines = [json.dumps({"custom_id": name, "method": "POST", "url": "/v1/completions", "body": ask}) for name, ask in asks.items()]
    requests, answers = Path(w.folder, "requests.jsonl"), Path(w.folder, "answers.jsonl")
    requests.write_text("\n".join([*lines[:2], "{", *lines[2:], ""]))
    command = ["batch", requests, answers, "--gateway", f"http://{w.ips[gateway]}:8080"]
    kept: list[bytes] = []

    async def run_for(seconds: float) -> Node:
        node = Node(w, "desk0", "command", w.machine("desk0"), command)
        node.variables = {"RELAY_API_KEY": "ada"}
        await node.start()
        await asyncio.wait([node.reader], timeout=seconds)
        if node.alive:
            w.faults.append([w.now(), "kill", [node.name], 0])
            node.end("kill", signal.SIGKILL)
        await node.reader
        whole = answers.read_bytes().split(b"\n")[:-1]
        w.expect("106", "an answer that was written is lost or changed", whole[: len(kept)] == kept, True)
        # Its count includes the line that fails.
        told = node.said.get("progress", {}).get("done", 0) - ("line_failed" in node.said)
        w.expect("106", "fewer answers are there than it had told of", min(len(whole), told), told)
        kept[:] = whole
        return node

    async def restart_gateway() -> None:
        await sleep(45)
        await w.harm("restart", [w.current[gateway]], 2)

    faults = [w.spawn(overlapping(w, 50, 5, keep=2)), w.spawn(restart_gateway())]
    while not all(fault.done() for fault in faults):
        await run_for(w.random.uniform(2, 9))
    if not 0 < len(kept) < len(asks):
        w.errors.append(f"the batch had {len(kept)} answers at its last kill")
    last = await run_for(120)
    w.expect("107", "a bad line is not reported", [last.facts["exit"], last.said.get("line_failed", {}).get("line")], [2, 3])
    w.expect("108", "a caller is refused beside a batch", [s["id"] for s in w.sessions if s["outcome"] == "busy"], [])
    written, claims = list(map(json.loads, kept)), Claims(w)
    w.expect("106", "a request has no answer, or two", sorted(it["custom_id"] for it in written), sorted(asks))
    for it in written:
        request = {**asks[it["custom_id"]], "logprobs": False}
        claims.add("106", "a batch's answer", proof(it["response"]["body"]["choices"][0]), request, proof)
    await claims.settle()
    await w.finish(10)
