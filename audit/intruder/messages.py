"""The frames of docs/PROTOCOL.md that the attacks need, in postcard."""

import collections
import ipaddress
import os
import struct
import time

from connection import field, sized, take_varint, varint

WIRE, KAD = "/relay-chain/2", "/relay-chain/kad/2"
HOP, AUTONAT = "/libp2p/circuit/relay/0.2.0/hop", "/libp2p/autonat/1.0.0"
PING, PONG, GOSSIP, SPEC, STATUS, CLOSE, SUBSCRIBE, UNSUBSCRIBE, INPUTS, OUTPUTS = 0, 1, 5, 6, 7, 9, 10, 11, 12, 13
STARVING, KNOWN_ANSWER_TEST, FILLER = 14, 16, 18
SERVING, GONE_FOR_GOOD = 1, 3
ACTIVE, REPAIR, PREFILL = 0, 1, 2
HOOKS = 1
NONE, SOME = b"\0", b"\1"
# How a relay's answer ends if it has opened a circuit.
GRANTED = field(5, 100)

# `info` is the whole `ModelInfo`, as a hello needs it.
Model = collections.namedtuple("Model", "info id blocks context")
# What a spec tells a reader of its source. A replica's id is three numbers.
Source = collections.namedtuple("Source", "ip id capability reader")


def numbers(*values):
    return b"".join(struct.pack("<f", value) if isinstance(value, float) else varint(value) for value in values)


def take_numbers(data, at, count):
    """So many integers, and where the next field starts."""
    values = []
    for _ in range(count):
        value, at = take_varint(data, at)
        values.append(value)
    return values, at


def take_record(data, at):
    """Its fields, and where the next field starts."""
    length, at = take_varint(data, at)
    return data[at : at + length], at + length


def frame(body):
    return struct.pack("<I", len(body)) + body


def message(kind, *fields):
    return frame(bytes([1, kind]) + b"".join(fields))


def hello(model, listens=None):
    socket = listens and b"\0" + ipaddress.ip_address(listens[0]).packed + varint(listens[1])
    return frame(b"\0" + (SOME + model.info if model else NONE) + (SOME + socket if socket else NONE) + NONE)


def model_in(hello):
    length, at = take_varint(hello, 2)
    id, at = take_varint(hello, at + length)
    at += 33 if hello[at] else 1
    (_precision, blocks, _width, _vocabulary, context, end_tokens), at = take_numbers(hello, at, 6)
    return Model(hello[2 : take_numbers(hello, at, end_tokens)[1]], id, blocks, context)


def idle_load(cache):
    """That of a peer which is far quicker than any honest one."""
    return sized(numbers(0.1, 0.0001, 0.0, cache, cache, 0.0, 0.0, 0, *[0.0] * 10))


def advert(signer, model, address, span, state=SERVING, id=None, cache=200_000):
    """It is a forgery if `id` is another's."""
    text = (id or signer.id) + sized(address.encode()) + numbers(int(time.time() * 1000), model.id, *span, state)
    text += NONE + b"\1" + numbers(1000.0, 1000.0) + NONE + NONE + numbers(cache) + idle_load(cache) + NONE + b"\0"
    text = sized(text + numbers(HOOKS))
    return text + signer.key.sign(b"relay-chain gossip\0" + text)


def parts_of(advert):
    """Its peer's id, address and span."""
    advert = take_record(advert, 0)[0]
    length, at = take_varint(advert, 32)
    (_version, _model, *span), _ = take_numbers(advert, at + length, 4)
    return advert[:32], advert[at : at + length].decode(), span


def ping(advert=None):
    return message(PING, numbers(0), SOME + advert if advert else NONE)


def gossip(adverts, as_down=False):
    entries = [advert + b"\0" + (SOME + numbers(100) if as_down else NONE) for advert in adverts]
    return message(GOSSIP, numbers(len(entries)), *entries)


def demand(length, rank=0):
    return sized(numbers(length, length, 100.0, 1.0, rank, 1e6, 0))


def spec(model, span, session, length, urgency, parent=None):
    """Opens a replica with no tap, no source, no copy and no sampler."""
    opening = numbers(model.id, *span, 0, model.context, 8) + os.urandom(16)
    opening += SOME + numbers(*parent, length, 1) if parent else NONE
    head = numbers(session, 0, session, 1) + SOME + sized(opening + NONE + numbers(0)) + numbers(ACTIVE, urgency)
    return message(SPEC, sized(head + demand(length) + bytes(5)))


def starving(span, length):
    return message(STARVING, numbers(*span), demand(length, rank=1 << 62))


def source_in(spec):
    """None if the spec names no source."""
    spec = take_record(spec, 2)[0]
    (*reader, _serial), at = take_numbers(spec, 0, 4)
    at = take_record(spec, at + 1)[1] if spec[at] else at + 1
    # The role, the class and the demand.
    at = take_record(spec, at + 2)[1]
    if not spec[at]:
        return None
    spec = take_record(spec, at + 1)[0]
    length, at = take_varint(spec, 32)
    (*id, capability), _ = take_numbers(spec, at + length, 4)
    return Source(spec[at : at + length].decode().split(":")[0], tuple(id), capability, tuple(reader))


def subscription():
    """To all rows, from the first."""
    return sized(numbers(1 << 20, 0, REPAIR, 100.0, 0))


def subscribe(source, capability, reader, boundary):
    return message(SUBSCRIBE, numbers(*source, capability, *reader, boundary), subscription(), b"\1")


def redirection(id):
    """A spec that is newer than any of the replica's client, and asks for a copy of its outputs."""
    head = numbers(*id, 1 << 30) + NONE + numbers(ACTIVE, REPAIR) + demand(64)
    return message(SPEC, sized(head + NONE + SOME + subscription() + bytes(3)))


def peer_at(id, ip, port):
    """libp2p's name of a key, and one address of it."""
    address = b"\x04" + ipaddress.ip_address(ip).packed + b"\x06" + struct.pack(">H", port)
    return field(1, b"\0" + sized(field(1, 1) + field(2, id))) + field(2, address)


def ask_for_circuit(peer):
    return sized(field(1, 1) + field(2, peer))


def ask_for_call(peer):
    return sized(field(1, 0) + field(2, field(1, peer)))
