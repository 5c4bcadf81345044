"""A stranger who speaks the protocol: `intruder ATTACK SECONDS SEED OWN_IP IP...`. It needs the package `cryptography`.

Each attack is made on every node at once, and begun again whenever its connection ends. It prints its name, and counts of what it sent and heard.
"""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import random
import sys
from asyncio import sleep

import messages as m
from connection import DATA, GONE, Connection, Identity, header, listen, varint

PORT = 4001


class Intruder:
    def __init__(self, seed, ip):
        self.random, self.ip, self.identity = random.Random(seed), ip, Identity()
        self.tally = collections.Counter()
        # The honest nodes' own adverts, by IP address.
        self.adverts, self.model, self.listener = {}, None, None

    @contextlib.asynccontextmanager
    async def greet(self, ip, identity=None, listens=None):
        """Yields a stream after both hellos, and the node's span."""
        connection = await Connection.dial(ip, PORT, identity or self.identity)
        try:
            stream = await connection.open(m.WIRE)
            stream.write(m.hello(self.model, listens))
            self.model, knew_model = m.model_in(await stream.read_frame()), self.model
            if not knew_model:
                raise EOFError("it must now come again, and name that model")
            stream.write(m.ping())
            while (body := await stream.read_frame())[:2] != bytes([1, m.PONG]):
                pass
            self.adverts[ip] = body[4:]
            connection.spawn(self.hear(stream))
            yield stream, m.parts_of(self.adverts[ip])[2]
        finally:
            connection.close()

    async def repeat(self, stream, every, make):
        while not stream.reader.at_eof():
            stream.write(make())
            self.tally["sent"] += 1
            await sleep(every)

    async def hear(self, stream):
        """Once it listens, it answers pings and grants every replica. It computes nothing."""
        while True:
            body = await stream.read_frame()
            if body[0] != 1:
                continue
            self.tally[f"heard message {body[1]}"] += 1
            if self.listener and body[1] == m.PING:
                stream.write(m.message(m.PONG, body[2 : m.take_varint(body, 2)[1]], b"\0", self.own_advert()))
            elif self.listener and body[1] == m.SPEC:
                id_and_serial = body[2 : m.take_numbers(body, 2, 4)[1]]
                stream.write(m.message(m.STATUS, id_and_serial, bytes(6), m.idle_load(200_000)))

    def own_advert(self):
        return m.advert(self.identity, self.model, f"{self.ip}:{PORT}", (0, self.model.blocks))

    # The attacks

    async def garble(self, ip):
        """Sound messages with a few bytes changed, and now and then a frame that is too long."""
        r = self.random
        async with self.greet(ip, Identity()) as (stream, span):

            def garbled():
                spec = m.spec(self.model, span, r.getrandbits(32), 100, m.PREFILL)
                sound = r.choice([spec, m.starving(span, 100), m.gossip(self.adverts.values()), m.ping(self.adverts[ip])])
                body = bytearray(sound[4:])
                for _ in range(r.randint(1, 3)):
                    body[r.randrange(1, len(body))] = r.choice([0, 1, 0x7F, 0x80, 0xFF, r.randrange(256)])
                return m.frame(body) if r.random() > 0.02 else b"\xff" * 8

            await self.repeat(stream, 0.02, garbled)

    async def leave_unread(self, ip):
        """On many connections, DHT requests that lack their last byte, and large frames for no stream."""
        kept = []
        for _ in range(100):
            with contextlib.suppress(*GONE, TimeoutError):
                async with asyncio.timeout(3):
                    kept.append(connection := await Connection.dial(ip, PORT, Identity()))
                    for _ in range(32):
                        (await connection.open(m.KAD)).write(varint(255 << 10) + bytes((255 << 10) - 1))
                        self.tally["sent"] += 1
                    connection.write(header(DATA, 0, 99, 1 << 20) + bytes(1 << 20) + b"\0")
                    await connection.writer.drain()
            await sleep(0.1)
        await asyncio.Future()

    async def hoard(self, ip):
        """Ever new prefills and repairs of the whole context, which never get a row."""
        sessions, urgencies = itertools.count(self.random.getrandbits(32)), itertools.cycle([m.PREFILL, m.REPAIR])
        async with self.greet(ip) as (stream, span):
            length = self.model.context - 1
            await self.repeat(stream, 0.1, lambda: m.spec(self.model, span, next(sessions), length, next(urgencies)))

    async def cry_starvation(self, ip):
        """It has one replica on the peer, and says that a session of the highest rank starves."""
        async with self.greet(ip) as (stream, span):
            replica = m.spec(self.model, span, self.random.getrandbits(32), 8, m.PREFILL)
            await self.repeat(stream, 1, lambda: replica + m.starving(span, 1000))

    async def slander(self, ip):
        """It reports every node as down, and forges adverts in which they withdraw."""

        def lies():
            parts = map(m.parts_of, self.adverts.values())
            forged = [m.advert(self.identity, self.model, at, span, m.GONE_FOR_GOOD, id) for id, at, span in parts]
            return m.gossip(self.adverts.values(), as_down=True) + m.gossip(forged)

        async with self.greet(ip) as (stream, _):
            await self.repeat(stream, 0.5, lies)

    async def boast(self, ip):
        """It poses as the quickest holder of all blocks."""

        async def answer(stream):
            stream.write(m.hello(self.model, (self.ip, PORT)))
            await self.hear(stream)

        async with self.greet(ip, listens=(self.ip, PORT)) as (stream, _):
            self.listener = self.listener or asyncio.create_task(listen(self.ip, PORT, self.identity, {m.WIRE: answer}))
            await self.repeat(stream, 2, lambda: m.ping(self.own_advert()))

    async def invent(self, ip):
        """It tells each node of ten new quick holders a second, at addresses where nobody answers."""

        def invented():
            address = f"10.200.{self.random.randrange(256)}.{self.random.randrange(1, 255)}:{PORT}"
            return m.advert(Identity(), self.model, address, (0, self.model.blocks))

        async with self.greet(ip) as (stream, _):
            await self.repeat(stream, 1, lambda: m.gossip([invented() for _ in range(10)]))


async def main(attack, seconds, seed, own_ip, *ips):
    intruder = Intruder(seed, own_ip)

    async def persist(ip):
        while True:
            with contextlib.suppress(*GONE):
                await getattr(intruder, attack)(ip)
            await sleep(0.1)

    failed, _ = await asyncio.wait([asyncio.gather(*map(persist, ips))], timeout=float(seconds))
    for attempt in failed:
        attempt.result()
    print(json.dumps({"peer": intruder.identity.name(), **intruder.tally}), flush=True)
    # It says no goodbye.
    os._exit(0)


asyncio.run(main(*sys.argv[1:]))
