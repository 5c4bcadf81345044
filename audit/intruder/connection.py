"""A stranger's end of a connection: multistream-select, Noise and yamux, as far as the attacks need them."""

import asyncio
import hashlib
import hmac
import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

DATA, CREDIT = 0, 1
SYN, ACK, FIN, RST = 1, 2, 4, 8
BASE58 = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
GONE = (OSError, EOFError)


def varint(number):
    out = b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def take_varint(data, at=0):
    number = shift = 0
    while True:
        number, shift, at = number | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return number, at


def sized(body):
    return varint(len(body)) + body


def field(number, value):
    """One field of a protocol buffer."""
    return varint(number << 3) + varint(value) if isinstance(value, int) else varint(number << 3 | 2) + sized(value)


def header(kind, flags, stream, number):
    return struct.pack(">BBHII", 0, kind, flags, stream, number)


class Identity:
    def __init__(self):
        self.key, self.static = Ed25519PrivateKey.generate(), X25519PrivateKey.generate()
        self.id = self.key.public_key().public_bytes_raw()
        public = field(1, 1) + field(2, self.id)
        signature = self.key.sign(b"noise-libp2p-static-key:" + self.static.public_key().public_bytes_raw())
        self.proof = field(1, public) + field(2, signature)

    def name(self):
        """As in `route` events. Its first byte is zero, which is the "1"."""
        number, digits = int.from_bytes(sized(field(1, 1) + field(2, self.id))), ""
        while number:
            number, digit = divmod(number, 58)
            digits = BASE58[digit] + digits
        return "1" + digits


class Cipher:
    def __init__(self, key):
        self.aead, self.count = ChaCha20Poly1305(key), -1

    def apply(self, sealing, data, extra=b""):
        self.count += 1
        return (self.aead.encrypt if sealing else self.aead.decrypt)(struct.pack("<IQ", 0, self.count), data, extra)


def two_keys(chain, material):
    key = hmac.digest(chain, material, "sha256")
    first = hmac.digest(key, b"\1", "sha256")
    return first, hmac.digest(key, first + b"\2", "sha256")


class Pipe:
    """Bytes in both directions. A subclass gives `reader` and `write`."""

    async def read(self, count):
        return await self.reader.readexactly(count)

    async def read_sized(self):
        length = await self.read(1)
        while length[-1] > 127:
            length += await self.read(1)
        return await self.read(take_varint(length)[0])

    async def read_frame(self):
        return await self.read(struct.unpack("<I", await self.read(4))[0])

    def say(self, *lines):
        self.write(b"".join(sized(line.encode() + b"\n") for line in lines))

    async def propose(self, protocol):
        self.say("/multistream/1.0.0", protocol)
        await self.read_sized()
        if await self.read_sized() != protocol.encode() + b"\n":
            raise ConnectionError(f"{protocol} is refused")

    async def agree(self, protocols):
        await self.read_sized()
        self.say("/multistream/1.0.0")
        while (name := (await self.read_sized()).decode("latin-1").strip()) not in protocols:
            self.say("na")
        self.say(name)
        return name


class Plain(Pipe):
    """The TCP connection beneath Noise."""

    def __init__(self, reader, writer):
        self.reader, self.write = reader, writer.write

    async def record(self):
        return await self.read(struct.unpack(">H", await self.read(2))[0])

    def send(self, record):
        self.write(struct.pack(">H", len(record)) + record)


class Stream(Pipe):
    def __init__(self, connection, id, flags):
        self.connection, self.id, self.flags, self.reader = connection, id, flags, asyncio.StreamReader()
        self.has_ended = False
        connection.streams[id] = self

    def write(self, data):
        self.connection.write(header(DATA, self.flags, self.id, len(data)) + data)
        self.flags = 0


class Connection(Pipe):
    """`handlers` maps a protocol's name to a coroutine function that takes a stream."""

    @classmethod
    async def dial(cls, ip, port, identity):
        return await cls().start(*await asyncio.open_connection(ip, port), identity, {}, True)

    async def start(self, reader, writer, identity, handlers, dialed):
        self.plain, self.writer, self.handlers = Plain(reader, writer), writer, handlers
        self.reader, self.streams, self.next_id = asyncio.StreamReader(), {}, 2 - dialed
        self.tasks = []
        await (self.plain.propose("/noise") if dialed else self.plain.agree(["/noise"]))
        await self.shake_hands(identity, dialed)
        self.spawn(self.decrypt())
        await (self.propose("/yamux/1.0.0") if dialed else self.agree(["/yamux/1.0.0"]))
        self.spawn(self.demultiplex())
        return self

    def spawn(self, coroutine):
        async def quietly():
            try:
                await coroutine
            except GONE:
                pass

        self.tasks.append(task := asyncio.create_task(quietly()))
        # It may be cancelled before it has begun.
        task.add_done_callback(lambda _: coroutine.close())

    async def shake_hands(self, identity, dialed):
        """Noise's pattern XX. A stranger does not care who answers."""
        chain = b"Noise_XX_25519_ChaChaPoly_SHA256"
        digest, cipher = hashlib.sha256(chain).digest(), None
        ours, theirs = {"e": X25519PrivateKey.generate(), "s": identity.static}, {}

        def mix(sealing, data, hidden=True):
            nonlocal digest
            out = cipher.apply(sealing, data, digest) if cipher and hidden else data
            digest = hashlib.sha256(digest + (out if sealing else data)).digest()
            return out

        for turn, tokens in enumerate([["e"], ["e", "ee", "s", "es"], ["s", "se"]]):
            sending = (turn != 1) == dialed
            record = b"" if sending else await self.plain.record()
            for token in tokens:
                if len(token) == 2:
                    own, other = token if dialed else token[::-1]
                    chain, key = two_keys(chain, ours[own].exchange(theirs[other]))
                    cipher = Cipher(key)
                elif sending:
                    record += mix(True, ours[token].public_key().public_bytes_raw(), token == "s")
                else:
                    length = 32 if token == "e" else 48
                    theirs[token] = X25519PublicKey.from_public_bytes(mix(False, record[:length], token == "s"))
                    record = record[length:]
            if sending:
                self.plain.send(record + mix(True, identity.proof if turn else b""))
            else:
                mix(False, record)
        self.sealer, self.opener = map(Cipher, two_keys(chain, b"")[:: 1 if dialed else -1])

    def write(self, data):
        for at in range(0, len(data), 60000):
            if not self.writer.is_closing():
                self.plain.send(self.sealer.apply(True, data[at : at + 60000]))

    async def decrypt(self):
        try:
            while True:
                self.reader.feed_data(self.opener.apply(False, await self.plain.record()))
        finally:
            self.reader.feed_eof()

    async def demultiplex(self):
        try:
            while True:
                _, kind, flags, id, number = struct.unpack(">BBHII", await self.read(12))
                body = await self.read(number) if kind == DATA else b""
                if kind <= CREDIT and flags & SYN:
                    self.spawn(self.answer(Stream(self, id, ACK)))
                if kind <= CREDIT and (stream := self.streams.get(id)) and not stream.has_ended:
                    stream.reader.feed_data(body)
                    if body:
                        self.write(header(CREDIT, 0, id, len(body)))
                    if flags & (FIN | RST):
                        stream.has_ended = True
                        stream.reader.feed_eof()
        finally:
            for stream in self.streams.values():
                stream.reader.feed_eof()

    async def answer(self, stream):
        await self.handlers[await stream.agree(self.handlers)](stream)

    async def open(self, protocol):
        stream = Stream(self, self.next_id, SYN)
        self.next_id += 2
        await stream.propose(protocol)
        return stream

    def close(self):
        self.writer.transport.abort()
        for task in self.tasks:
            task.cancel()


async def listen(ip, port, identity, handlers):
    kept = []

    async def take(reader, writer):
        try:
            kept.append(await Connection().start(reader, writer, identity, handlers, False))
        except GONE:
            writer.close()

    return await asyncio.start_server(take, ip, port)
