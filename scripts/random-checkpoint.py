#!/usr/bin/env python3
"""Serves a random GGUF checkpoint in the shape of a real Llama, making up each range of bytes as it is asked for.

    scripts/random-checkpoint.py 70b --listen 0.0.0.0:8000
    relay serve --model http://HOST:8000/random-70b.gguf

`70b` is Llama 3.3 70B as llama.cpp quantises it to Q4_K_M: 42.5 GB, of which no disk holds any. The bytes are the
same on every machine, so each may run a server of its own. The model writes no prose. This needs only Python.
"""

import argparse
import bisect
import functools
import http.server
import itertools
import random
import re
import string
import struct
import zlib

# Blocks, width, feed-forward width, heads, key-value heads and vocabulary.
SHAPES = {"70b": (80, 8192, 28672, 64, 8, 128_256), "8b": (32, 4096, 14336, 32, 8, 128_256),
          "small": (16, 512, 1536, 4, 2, 4096), "tiny": (2, 256, 256, 4, 1, 512)}
# GGML's number for each format, and the bytes that 256 weights take in it.
FORMATS = {"F32": (0, 1024), "Q4_K": (12, 144), "Q5_K": (13, 176), "Q6_K": (14, 210)}
# A tensor repeats after so many units of 256 weights. It is a prime, so rows repeat no sooner.
PERIOD = 131_071
ALIGNMENT = 32
TEMPLATE = "{% for m in messages %}{{ m.role }}: {{ m.content }}\n{% endfor %}assistant:"


@functools.cache
def pattern(kind, deviation):
    """One period of a tensor: random codes, under scales that centre the weights and give them this deviation."""
    if kind == "F32":
        return struct.pack("<f", 1) * 256
    size, levels = FORMATS[kind][1], 2 ** int(kind[1])
    step = deviation * 12**0.5 / levels
    if kind == "Q6_K":
        # Its codes centre on -0.5, which alternating signs cancel.
        start, scales = 192, struct.pack("<16be", *[16, -16] * 8, step / 16)
    else:
        start, scales = 0, struct.pack("<2e12B", step / 15, step / 15 * (levels - 1) / 2, *[15] * 8, *[0xFF] * 4)
    units = bytearray(random.Random(f"{kind} {deviation}").randbytes(PERIOD * size))
    for offset, byte in enumerate(scales, start):
        units[offset::size] = bytes([byte]) * PERIOD
    return bytes(units)


def tensors(shape):
    """Each one's name, format and dimensions, the inputs first."""
    blocks, width, inner, heads, kv_heads, vocabulary = SHAPES[shape]
    kv_width = width // heads * kv_heads
    yield from [("token_embd", "Q4_K", width, vocabulary), ("output_norm", "F32", width), ("output", "Q6_K", width, vocabulary)]
    for block in range(blocks):
        # llama.cpp spends more bits on the first and last eighth, and on every third block between.
        has_more_bits = not blocks // 8 <= block < blocks * 7 // 8 or (block - blocks // 8) % 3 == 2
        down, value = ("Q6_K", "Q6_K") if has_more_bits else ("Q4_K", "Q4_K" if shape == "8b" else "Q5_K")
        for name, *rest in [("attn_norm", "F32", width), ("attn_q", "Q4_K", width, width),
                            ("attn_k", "Q4_K", width, kv_width), ("attn_v", value, width, kv_width),
                            ("attn_output", "Q4_K", width, width), ("ffn_norm", "F32", width),
                            ("ffn_gate", "Q4_K", width, inner), ("ffn_up", "Q4_K", width, inner),
                            ("ffn_down", down, inner, width)]:
            yield f"blk.{block}.{name}", *rest


def metadata(shape):
    """The vocabulary is the bytes, and then made-up words. It has no end token, so answers are as long as asked for."""
    blocks, width, inner, heads, kv_heads, vocabulary = SHAPES[shape]
    others = itertools.count(256)
    letters = [chr(next(others) if byte <= 32 or 127 <= byte <= 160 or byte == 173 else byte) for byte in range(256)]
    spellings = (itertools.product(string.ascii_lowercase, repeat=length) for length in itertools.count(1))
    words = [letters[32] + "".join(word) for word in itertools.islice(itertools.chain.from_iterable(spellings), vocabulary - 256)]
    return {
        "general.architecture": "llama", "llama.block_count": blocks, "llama.context_length": 131_072,
        "llama.embedding_length": width, "llama.feed_forward_length": inner, "llama.attention.head_count": heads,
        "llama.attention.head_count_kv": kv_heads, "llama.attention.layer_norm_rms_epsilon": 1e-5,
        "llama.rope.freq_base": 500_000.0, "tokenizer.ggml.model": "gpt2", "tokenizer.ggml.pre": "llama-bpe",
        "tokenizer.ggml.tokens": letters + words, "tokenizer.ggml.merges": [f"{word[:-1]} {word[-1]}" for word in words],
        "tokenizer.chat_template": TEMPLATE,
    }


def text(value):
    return struct.pack("<Q", len(value.encode())) + value.encode()


def typed(value):
    if isinstance(value, list):
        return struct.pack("<IIQ", 9, 8, len(value)) + b"".join(map(text, value))
    if isinstance(value, str):
        return struct.pack("<I", 8) + text(value)
    return struct.pack("<If", 6, value) if isinstance(value, float) else struct.pack("<II", 4, value)


class Checkpoint:
    """The file, as pieces that each repeat a pattern from some phase on."""

    def __init__(self, shape):
        settings, infos, pieces, offset = metadata(shape), [], [], 0
        for name, kind, *dimensions in tensors(shape):
            number, size = FORMATS[kind]
            infos.append(text(f"{name}.weight") + struct.pack(f"<I{len(dimensions)}QIQ", len(dimensions), *dimensions, number, offset))
            deviation = 1 if name == "token_embd" else dimensions[0] ** -0.5
            pieces.append((offset, pattern(kind, deviation), zlib.crc32(name.encode()) * size))
            offset += dimensions[0] // 256 * size * (dimensions[1:] or [1])[0]
            offset += -offset % ALIGNMENT
        header = b"GGUF" + struct.pack("<IQQ", 3, len(infos), len(settings))
        header += b"".join([text(key) + typed(value) for key, value in settings.items()] + infos)
        header += bytes(-len(header) % ALIGNMENT)
        self.pieces = [(0, header, 0)] + [(len(header) + start, *rest) for start, *rest in pieces]
        self.length = len(header) + offset
        self.starts = [start for start, _, _ in self.pieces] + [self.length]
        self.version = functools.reduce(lambda crc, data: zlib.crc32(data, crc), dict.fromkeys(p[1] for p in self.pieces), 0)

    def read(self, at, end):
        while at < end:
            index = bisect.bisect(self.starts, at) - 1
            start, data, phase = self.pieces[index]
            piece = memoryview(data)[(at - start + phase) % len(data):][: min(end, self.starts[index + 1]) - at]
            at += len(piece)
            yield piece


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        checkpoint = self.server.checkpoint
        asked = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
        at, end = (int(asked[1]), int(asked[2] or checkpoint.length) + 1) if asked else (0, checkpoint.length)
        end = min(end, checkpoint.length)
        if at >= end:
            return self.send_error(416)
        self.send_response_only(206 if asked else 200)
        if asked:
            self.send_header("Content-Range", f"bytes {at}-{end - 1}/{checkpoint.length}")
        self.send_header("Content-Length", end - at)
        self.send_header("ETag", f'"{checkpoint.version}"')
        self.end_headers()
        try:
            self.wfile.writelines(checkpoint.read(at, end))
        except ConnectionError:
            self.close_connection = True


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--listen", default="127.0.0.1:8000", metavar="HOST:PORT")
    args = parser.parse_args()
    host, port = args.listen.rsplit(":", 1)
    with Server((host, int(port)), Handler) as server:
        server.checkpoint = Checkpoint(args.shape)
        print(f"http://{host}:{server.server_port}/random-{args.shape}.gguf {server.checkpoint.length} bytes", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
