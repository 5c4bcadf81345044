"""Worlds with hostile callers, and with peers that compute wrongly, beside honest sessions."""

import asyncio
import contextlib
import json
import math
import os
import random
import socket
import time
from asyncio import sleep

import strangers
from lies import Weights
from world import route_of

from .common import world

# GATEWAY.md gives all requests 512 MiB. The rest is for what the estimate leaves out.
GROWTH_MB = 768


@world
async def hostile(w):
    """Requests that are built to take a gateway's memory or CPU come one kind at a time, beside honest sessions and failing peers."""
    await w.bootstrap()
    await w.tiles(4, 2, step=2)
    (gateway,) = await w.gateways()
    w.callers([gateway], 16, tokens=(100, 300), tag="honest")
    w.callers(["desk0"], 2, tokens=(100, 300))
    await sleep(5)
    for attack in (siege, unread_refusals, uploads_that_never_end, growing_grammar):
        await withstand(w, gateway, attack)
    await w.finish(30)


@world
async def tools(w):
    """SmolLM2 calls tools in two APIs while peers fail. Then a call's name is used against the gateway. It needs SMOLLM2."""
    w.model, w.n, w.vocabulary = os.environ["SMOLLM2"], 30, 40000
    await w.bootstrap()
    await w.tiles(15, 2, step=1, position=0, cache=8000)
    (gateway,) = await w.gateways()
    w.callers([gateway], 2, tokens=(30, 60))
    schema = {"type": "object", "properties": {"id": {"type": "integer"}}, "required": ["id"]}
    function = {"name": "track", "parameters": schema, "strict": True}
    for how, parcel in (("restart", 4711), ("pause", 9400111899223197428490)):
        fault = w.spawn(w.harm(how, w.busiest(), 6))
        ask = {"messages": [{"role": "user", "content": f"Track parcel {parcel}"}], "temperature": 0, "max_tokens": 80}
        (_, chat), (_, message) = await asyncio.gather(
            w.request(
                gateway,
                "/v1/chat/completions",
                {**ask, "tools": [{"type": "function", "function": function}], "tool_choice": {"name": "track"}},
            ),
            w.request(
                gateway,
                "/v1/messages",
                {
                    **ask,
                    "tools": [{"name": "track", "input_schema": schema, "strict": True}],
                    "tool_choice": {"type": "tool", "name": "track"},
                },
            ),
        )
        call = chat["choices"][0]["message"]["tool_calls"][0]["function"]
        written, given = json.loads(call["arguments"])["id"], message["content"][0]["input"]["id"]
        w.expect(
            "32",
            "a call breaks its schema",
            [call["name"], isinstance(written, int), isinstance(given, int)],
            ["track", True, True],
        )
        w.expect("28", "two APIs give different arguments for one call", str(given), str(written))
        await fault
        await sleep(5)
    await withstand(w, gateway, multiplied_name)
    await w.finish(30)


@world
async def hangups(w):
    """Callers hang up before their long answers have ended, some after a stray line break or a second request."""
    await w.bootstrap()
    await w.tiles(6, 1, step=2)
    (gateway,) = await w.gateways()
    for stream in (False, True):
        for after in (b"", b"\r\n", b"GET /health HTTP/1.1\r\n"):
            body = json.dumps({"prompt": [5], "max_tokens": 2000, "stream": stream}).encode()
            with await send(w, gateway, body, after=after):
                await sleep(2)
    await w.finish(20)


async def withstand(w, gateway, attack):
    """The attack comes while the busiest peer restarts."""
    node = w.current[gateway]
    if not node.alive:
        node = await w.revive(node)
        await sleep(5)
    before = node.facts["peak_mb"] = node.megabytes()
    await asyncio.gather(attack(w, gateway), w.harm("restart", w.busiest(), 3))
    await sleep(3)
    growth = node.facts["peak_mb"] - before
    w.expect("78", f"{attack.__name__}: MB that the gateway took beyond {GROWTH_MB}", max(0, growth - GROWTH_MB), 0)


async def send(w, gateway, body, path="/v1/completions", missing=0, after=b""):
    """A socket on which a request has been sent, but for its `missing` last bytes, and from which nothing is read."""
    caller, loop, address = socket.socket(), asyncio.get_running_loop(), w.current[gateway].http
    caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    caller.setblocking(False)
    head = f"POST {path} HTTP/1.1\r\nHost: {address[0]}:{address[1]}\r\nContent-Length: {len(body) + missing}\r\n\r\n"
    # The gateway may well hang up on us, or stop reading.
    with contextlib.suppress(OSError):
        await asyncio.wait_for(loop.sock_connect(caller, address), 1)
        await asyncio.wait_for(loop.sock_sendall(caller, head.encode() + body + after), 0.1)
    return caller


async def hold_open(w, gateway, bodies, **options):
    with contextlib.ExitStack() as callers:
        for body in bodies:
            callers.enter_context(await send(w, gateway, body, **options))
            await sleep(0.01)
        await sleep(8)


async def siege(w, gateway):
    def lay():
        targets = [w.ips[node.host] for node in w.live() + w.live("boot")]
        with strangers.siege(targets, w.current[gateway].http[0], random.Random(w.seed), {}) as answers:
            time.sleep(10)
        return answers

    answers = await asyncio.to_thread(lay)
    w.expect(
        "35", "a malformed request is not called the caller's error", [a for a in answers if not 400 <= a[1] < 500], []
    )


async def unread_refusals(w, gateway):
    """An error that quoted this value would be seven times as long."""
    await hold_open(w, gateway, [b'{"stream": "' + b"\x7f" * 2_000_000 + b'"}'] * 100, path="/v1/chat/completions")


async def uploads_that_never_end(w, gateway):
    """They fill the budget while an older answer, which is not streamed, grows."""
    older = w.spawn(w.call(gateway, w.ask(1500, plain=True), "older", stream=False))
    await sleep(2)
    with contextlib.ExitStack() as callers:
        for size in [2_000_000] * 268 + [100_000] * 40:
            callers.enter_context(await send(w, gateway, b" " * size, missing=1))
            await sleep(0.01)
        await asyncio.wait([older], timeout=70)
    w.expect(
        "B4",
        "a running answer was ended to make room for newcomers",
        older.done() and older.result()["outcome"],
        "done",
    )


async def multiplied_name(w, gateway):
    """A template may copy a call's name into each of its results."""
    call = {"role": "assistant", "tool_calls": [{"id": "a", "function": {"name": " " * 1_000_000}}]}
    messages = [call] + [{"role": "tool", "tool_call_id": "a"}] * 15_000
    await w.request(gateway, "/v1/chat/completions", {"messages": messages, "max_tokens": 1}, timeout=20)


async def growing_grammar(w, gateway):
    """The pattern is cheap to compile, and dear at its fourth byte."""
    schema = {"type": "string", "pattern": "^xyz" + "".join(f" {{0,{most}}}" for most in range(2, 14000)) + "$"}
    body = {"prompt": "Hi", "n": 16, "max_tokens": 8, "response_format": {"type": "json_schema", "schema": schema}}
    await w.request(gateway, "/v1/completions", body, timeout=25)


async def lie(w, weights, peer, factor=None):
    """Returns what ends the lie. It is wrong by about 1%, unless a factor is given."""
    w.lies.append({"peer": peer.facts["peer"], "at": w.now()})
    w.faults.append([w.now(), "lie", [peer.name], None])
    return await asyncio.to_thread(
        weights.corrupt, peer.process.pid, w.random.randrange(*peer.blocks), factor or w.random.uniform(1.005, 1.02)
    )


@world
async def liar(w):
    """Sessions are verified, on four holders of each block. One peer lies for a while, one gives NaN, and one lies as another crashes."""
    weights = Weights(w.relay, w.model, f"{w.folder}/weights")
    await w.bootstrap()
    await w.tiles(4, 3), await w.tiles(6, 1)
    gateways = await w.gateways(2)
    w.callers(gateways, 20, tokens=(80, 240), verify=True)
    w.callers(["desk0"], 3, tokens=(80, 240), verify=True)
    await sleep(10)
    for factor, seconds, harm in ((None, 20, None), (math.nan, 15, None), (None, 0.1, None), (None, 15, "restart")):
        (peer,) = w.busiest()
        cure = await lie(w, weights, peer, factor)
        if harm:
            w.spawn(w.harm(harm, [other for other in w.busiest(2) if other is not peer][:1], 8))
        await sleep(seconds)
        cure()
        await sleep(10)
    await w.finish(40)


@world
async def deceived(w):
    """Sessions are not verified, on two holders of each block. A peer that no route names lies as it takes over, and then one in use does."""
    weights = Weights(w.relay, w.model, f"{w.folder}/weights")
    await w.bootstrap()
    await w.tiles(6, 2)
    (gateway,) = await w.gateways()
    call = w.spawn(w.call(gateway, w.ask(400, plain=True), "its stand-in lies"))
    await sleep(5)
    used = route_of(w.sessions[0])[-1][0]
    honest, stand_in = sorted(w.holders(11), key=lambda peer: peer.facts["peer"] != used)
    # It comes back with no KV cache, so that it must replay what the honest peer has sent.
    await w.harm("restart", [stand_in], 0)
    cure = await lie(w, weights, w.current[stand_in.name])
    await w.harm("pause", [honest], 15)
    cure()
    await asyncio.wait([call], timeout=60)
    w.callers([gateway], 8, tokens=(80, 160), tag="its route lies")
    await sleep(8)
    cure = await lie(w, weights, *w.busiest())
    await sleep(5)
    cure()
    await w.finish(40)


@world
async def outvoted(w):
    """Sessions are not verified. Three times their holder of some blocks is lost, and the quickest of the two that are left lies."""
    weights = Weights(w.relay, w.model, f"{w.folder}/weights")
    await w.bootstrap()
    await w.tiles(4, 1)
    (gateway,) = await w.gateways()
    for turn, lo in enumerate(w.random.sample([0, 4, 8], 3)):
        (first,) = w.holders(lo)
        calls = [w.spawn(w.call(gateway, w.ask(250, plain=True), "a stand-in lies")) for _ in range(6)]
        await sleep(3)
        # Both come once the sessions are under way, so that no route begins on the liar.
        await w.peer(f"honest{turn}", (lo, lo + 4), step=9)
        liar = await w.peer(f"liar{turn}", (lo, lo + 4), step=8)
        await lie(w, weights, liar)
        await sleep(3)
        await w.harm(w.random.choice(["kill", "term"]), [first], 0)
        done, _ = await asyncio.wait(calls, timeout=45)
        outcomes = [call.result()["outcome"] for call in done]
        w.expect("77", "one liar ended or held up sessions beside a third holder", outcomes, ["done"] * len(calls))
        await w.harm("kill", [liar], 3)
    await w.finish(20)
