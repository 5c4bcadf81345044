"""Worlds in which nobody says whether to verify, so that a public swarm's default holds."""

import asyncio
import math
from asyncio import sleep
from collections.abc import Awaitable

from judge.needs import Json, unverified
from judge.reuse import cached_tokens
from lies import Weights
from node import Node
from world import World

from .common import world
from .hostile import lie


@world
async def public(w: World) -> None:
    """Conversations with no flags, on three holders of each block. Peers lie, and all of a block's holders but a liar fall silent."""
    weights = Weights(w.relay, w.model, f"{w.folder}/weights")
    w.verify_by_default()
    await w.bootstrap()
    await w.tiles(4, 3)
    gateways = await w.gateways(2)
    await follow_up(w, gateways[0])
    start_load(w, gateways)
    await sleep(8)
    for factor in (None, math.nan):
        (liar,) = w.busiest()
        await lie(w, weights, liar, factor)
        await sleep(8)
        await replace(w, liar.name)
    for how, block in zip(("pause", "cut", "restart"), w.random.sample([0, 4, 8], 3)):
        liar, *honest = w.random.sample(w.holders(block), 3)
        silence = w.spawn(w.harm(how, honest, 14))
        await sleep(2)
        await lie(w, weights, liar)
        # Each `relay generate` is a new client, which has never heard from the silent holders.
        for _ in range(4):
            w.spawn(w.generate("desk1", w.ask(30), "newcomer"))
            await sleep(3)
        await silence
        await sleep(10)
        await replace(w, liar.name)
    assert any(n["event"] == "liar" for s in w.sessions for n in s["notes"]), "no session met a liar"
    await w.finish(40)


@world
async def sole(w: World) -> None:
    """With no flags, some blocks have one holder. Others lie and fail beside it. It fails itself, and a second holder comes and leaves."""
    weights = Weights(w.relay, w.model, f"{w.folder}/weights")
    w.verify_by_default()
    await w.bootstrap()
    lo, *others = w.random.sample([0, 4, 8], 3)
    await w.peer("sole", (lo, lo + 4))
    await asyncio.gather(*(w.peer(f"p{i}", (start, start + 4)) for i, start in enumerate(others * 3)))
    start_load(w, await w.gateways(2))
    await sleep(10)
    (liar,) = w.busiest()
    await lie(w, weights, liar)
    await sleep(8)
    await replace(w, liar.name)
    await w.harm(w.random.choice(["restart", "pause", "cut"]), w.busiest(), 12)
    await sleep(6)
    await w.harm("pause", w.holders(others[0])[1:], 12)
    await sleep(8)
    await w.harm("restart", [w.current["sole"]], 4)
    await sleep(10)
    second = await w.peer("second", (lo, lo + 4))
    await sleep(22)
    await w.harm("term", [w.random.choice([second, w.current["sole"]])], 20)
    done = [s for s in w.sessions if s["by_default"] and s["outcome"] == "done"]
    assert {bool(unverified(s)) for s in done} == {True, False}, "all sessions fell back, or none did"
    await w.finish(40)


@world
async def reloading(w: World) -> None:
    """With no flags, on two holders of all blocks. One lies while the other restarts, and new clients keep coming."""
    weights = Weights(w.relay, w.model, f"{w.folder}/weights")
    w.verify_by_default()
    await w.bootstrap()
    liar, honest = await w.tiles(12, 2, step=2)
    await sleep(8)
    await lie_during(w, weights, liar, w.harm("restart", [honest], 3))
    await w.peer("third", (0, 12), step=2)
    await w.finish(30)


@world
async def returning(w: World) -> None:
    """The same with peers that choose their blocks. The honest one restarts, loses power, moves to another address, and loses its disk."""
    weights = Weights(w.relay, w.model, f"{w.folder}/weights")
    w.verify_by_default()
    await w.bootstrap()
    liar, _ = await asyncio.gather(*(w.peer(name, span=12, step=2) for name in ("liar", "honest")))
    for how in ("restart", "power", "move", "wipe"):
        await sleep(12)
        await lie_during(w, weights, liar, w.harm(how, [w.current["honest"]], 3))
    await w.finish(30)


async def lie_during(w: World, weights: Weights, liar: Node, fault: Awaitable[None]) -> None:
    away = w.spawn(fault)
    cure = await lie(w, weights, liar, 3)
    while not away.done():
        w.spawn(w.generate("desk0", w.ask(10), "newcomer"))
        await sleep(0.3)
    cure()


@world
async def cramped(w: World) -> None:
    """With no flags, on two holders of all blocks. One has room for every caller, and the other for a few."""
    w.verify_by_default()
    await w.bootstrap()
    await w.peer("roomy", (0, 12), cache=8000)
    await w.peer("small", (0, 12), cache=1500)
    w.callers(await w.gateways(), 16, tokens=(80, 160), prompt=(60, 120))
    w.callers(["desk0"], 3, tokens=(80, 160), prompt=(60, 120))
    await sleep(35)
    assert any(s["outcome"] == "busy" for s in w.sessions), "the second holder was never full"
    await w.finish(40)


@world
async def switches(w: World) -> None:
    """Flags, the variable and the field turn verifying on and off. Private swarms and those on loopback do not verify unasked."""
    await w.bootstrap()
    await w.tiles(12, 2, step=1)
    # The audit's `RELAY_VERIFY=0` holds for the first two.
    gateways = {"RELAY_VERIFY=0": (await w.gateways(), False), "RELAY_VERIFY=0 --verify": (await w.gateways(1, "--verify"), True)}
    w.verify_by_default()
    gateways |= {"no flag": (await w.gateways(), True), "--no-verify": (await w.gateways(1, "--no-verify"), False)}
    for flags, ((gateway,), default) in gateways.items():
        for field in ({}, {"verify": True}, {"verify": False}):
            status, text = await w.request(gateway, "/v1/completions", {**w.ask(4, plain=True), "stream": True, **field})
            got = [status, '"witness"' in text]
            w.expect("87", f"a gateway with {flags}, asked {field}: status and witness", got, [200, field.get("verify", default)])
    key = f"{w.folder}/swarm.key"
    await w.command("desk", "key", key)
    for name, where, secret in (("loopback", "127.0.0.1", []), ("private", w.ips["desk"], ["--swarm-key", key])):
        port = 5000 + 10 * len(secret)
        join = ["--join", f"{where}:{port}"]
        for i, way_in in enumerate((["--model", w.model], join)):
            w.spawn(w.command("desk", "serve", "--listen", f"{where}:{port + i}", "--no-mdns", "--blocks", "0..12", *way_in, *secret))
            await sleep(3)
        await expect_witness(w, f"a {name} swarm", [*join, *secret], False)
        await expect_witness(w, f"a {name} swarm with --verify", [*join, *secret, "--verify"], True)
    await expect_witness(w, "a public swarm", w.joins(), True)
    await expect_witness(w, "a public swarm with --no-verify", [*w.joins(), "--no-verify"], False)


async def expect_witness(w: World, where: str, flags: list[str], expected: bool) -> None:
    code, said = await w.command("desk", "generate", "--ids", "5", "--max-tokens", "4", *flags)
    w.expect("87", f"`generate` in {where}: exit code and witness", [code, "witness" in said], [0, expected])


def start_load(w: World, gateways: list[str]) -> None:
    w.callers(gateways, 20, tokens=(40, 120), turns=4, think=(0.2, 2))
    w.callers(gateways, 3, tokens=(40, 120), turns=4, verify=True)
    w.callers(["desk0"], 3, tokens=(40, 120))


async def replace(w: World, name: str) -> None:
    """A liar takes its leave, and an honest peer with a new identity its blocks."""
    liar = w.current[name]
    await w.peer(f"{name}n", liar.blocks)
    await w.harm("term", [liar], 6)


async def follow_up(w: World, gateway: str) -> None:
    """A verified turn follows a verified one, and an ordinary one."""
    turns: list[Json] = []
    for first in ({}, {"verify": False}):
        s = await w.call(gateway, w.ask(10, 200, **first))
        turns.append(await w.call(gateway, {**w.ask(10), "prompt": s["ask"]["prompt"] + s["tokens"] + [7]}))
    w.expect("115", "a verified follow-up was computed from its start", [cached_tokens(it) >= 200 for it in turns], [True, True])
