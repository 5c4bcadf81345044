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
import time
from asyncio import sleep

import messages as m
from connection import DATA, GONE, Connection, Identity, header, listen, sized, varint

PORT = 4001
# The audit itself listens there.
BYSTANDER = "10.9.0.1", 4002


class Intruder:
    def __init__(self, seed, ip):
        self.random, self.ip, self.identity = random.Random(seed), ip, Identity()
        self.tally = collections.Counter()
        # The honest nodes' own adverts, by IP address.
        self.adverts, self.model, self.listener = {}, None, None
        # The blocks that it poses as holding, if not all, and the sources that clients have named to it.
        self.span, self.sources, self.robbed = None, asyncio.Queue(), set()

    @contextlib.asynccontextmanager
    async def greet(self, ip, identity=None, listens=None, hear=None):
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
            connection.spawn((hear or self.hear)(stream))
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
                spec = m.take_record(body, 2)[0]
                id_and_serial = spec[: m.take_numbers(spec, 0, 4)[1]]
                stream.write(m.message(m.STATUS, id_and_serial, bytes([0, 0, 0, 0, 0, 100, 0, 0, 0]), m.idle_load(200_000)))
                if self.span and (source := m.source_in(body)):
                    self.sources.put_nowait(source)

    def own_advert(self):
        return m.advert(self.identity, self.model, f"{self.ip}:{PORT}", self.span or (0, self.model.blocks))

    async def exchange(self, ip, identity, make):
        """Sends what `make` gives for the node's span, and returns the messages that come in the next half second."""
        heard = []

        async def note(stream):
            while True:
                heard.append(await stream.read_frame())

        async with self.greet(ip, identity, hear=note) as (stream, span):
            stream.write(make(span))
            await sleep(0.5)
        return [body for body in heard if body[0] == 1]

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

    async def hijack(self, ip):
        """It poses as a holder of the last blocks, so that clients name replicas to it. Another key then tries to take those."""
        async with self.greet(ip):
            self.span = (self.model.blocks // 3, self.model.blocks)

        async def rob_all():
            while True:
                source = await self.sources.get()
                if source.id not in self.robbed:
                    self.robbed.add(source.id)
                    with contextlib.suppress(*GONE):
                        await self.rob(source)

        robbing = asyncio.create_task(rob_all())
        try:
            await self.boast(ip)
        finally:
            robbing.cancel()

    async def rob(self, source):
        """The thief knows the replica's whole id, and a token that was made for another key."""
        child = self.random.getrandbits(32)

        def theft(span):
            return (
                m.subscribe(source.id, source.capability, source.reader, span[1])
                + m.redirection(source.id)
                + m.spec(self.model, span, child, 64, m.PREFILL, parent=source.id)
                + m.message(m.UNSUBSCRIBE, m.numbers(*source.id, *source.id[:2], source.capability))
                + m.message(m.CLOSE, m.numbers(*source.id), b"\0")
            )

        for body in await self.exchange(source.ip, Identity(), theft):
            if body[1] in (m.INPUTS, m.OUTPUTS):
                self.tally["stolen rows"] += 1
            elif body[1] == m.STATUS:
                (*id, _serial, _received, _drafted, computed), _ = m.take_numbers(body, 2, 7)
                self.tally["stolen statuses"] += tuple(id) == source.id
                self.tally["stolen caches" if computed else "empty children"] += id[0] == child
        self.tally["thefts"] += 1
        # The key for which the token was made shows that the id was right, and that replica and token have outlived the theft.
        rightful = lambda span: m.subscribe(source.id, source.capability, source.reader, span[1])
        answers = await self.exchange(source.ip, self.identity, rightful)
        self.tally["read afterwards"] += any(body[1] == m.INPUTS for body in answers)

    async def aim(self, ip):
        """It asks for circuits to a bystander and to peers that have no relay, and to be called back at the bystander's address."""
        async with self.greet(ip, identity := Identity()) as (stream, _):
            bystander = m.peer_at(identity.id, *BYSTANDER)
            peers = [m.peer_at(m.parts_of(advert)[0], at, PORT) for at, advert in self.adverts.items()]
            for peer in [bystander, *peers]:
                (asking := await stream.connection.open(m.HOP)).write(m.ask_for_circuit(peer))
                self.tally["circuits"] += (await asking.read_sized()).endswith(m.GRANTED)
                self.tally["sent"] += 1
            (asking := await stream.connection.open(m.AUTONAT)).write(m.ask_for_call(bystander))
            await asking.read_sized()
            self.tally["calls answered"] += 1
        await sleep(1)

    async def crowd_out(self, ip):
        """It keeps more connections than a node with 1,024 files can take, each under a key of its own."""

        async def keep(delay):
            await sleep(delay)
            while True:
                with contextlib.suppress(*GONE):
                    async with self.greet(ip, Identity()) as (stream, _):
                        await self.repeat(stream, 5, m.ping)
                self.tally["turned away"] += 1
                await sleep(2)

        await asyncio.gather(*(keep(i / 150) for i in range(900)))

    async def interrogate(self, ip):
        """It asks for 500 tests of arithmetic a second, every other one a challenge, under a new key every 2 s."""
        test = lambda: m.message(m.KNOWN_ANSWER_TEST, m.numbers(self.random.getrandbits(64)))
        async with self.greet(ip, Identity()) as (stream, _):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(2):
                    await self.repeat(stream, 0.02, lambda: b"".join(test() for _ in range(10)))

    async def fill(self, ip):
        """It sends 5 MB of filler a second."""
        async with self.greet(ip) as (stream, _):
            await self.repeat(stream, 0.02, lambda: m.message(m.FILLER, sized(bytes(100_000))))

    async def outwait(self, ip):
        """No attack: it pings on one connection, and notes when each silence of over a second ends, by the machine's clock."""

        async def note(stream):
            last = time.monotonic()
            while await stream.read_frame():
                if time.monotonic() - last > 1:
                    self.tally.setdefault("silences ended", []).append(time.monotonic())
                last = time.monotonic()

        async with self.greet(ip, hear=note) as (stream, _):
            await self.repeat(stream, 0.1, m.ping)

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
