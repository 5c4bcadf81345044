#!/usr/bin/env python3
"""Measures how fast a volunteer fetches weights from one peer, over real TCP on a long link. Run it as root, on Linux.

    cargo build --release
    scripts/measure-fetch.py MODEL --blocks 1..5

The two nodes run in network namespaces of their own, and this script carries the packets between them: at the link's
rate, through a queue that drops what would wait too long, and with the link's delay.
"""

import collections
import fcntl
import json
import os
import select
import struct
import subprocess
import tempfile
import threading
import time

import checking

TUNSETIFF, TUN_WITH_BARE_PACKETS = 0x400454CA, 0x1001


def make_host(name, address):
    """A namespace with one link, whose far end is the returned file."""
    end = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITH_BARE_PACKETS))
    for command in [f"netns add {name}", f"link set {name} netns {name}", f"-n {name} link set lo up",
                    f"-n {name} addr add {address}/24 dev {name}", f"-n {name} link set {name} up txqueuelen 10000"]:
        subprocess.check_call(["ip", *command.split()])
    return end


def carry(ends, args, stopped):
    lines = {end: collections.deque() for end in ends}
    free_at = dict.fromkeys(ends, 0)
    while not stopped.is_set():
        ready, _, _ = select.select(ends, [], [], 0.0005)
        now = time.monotonic()
        for source, sink in [ends, ends[::-1]]:
            try:
                while source in ready:
                    packet = os.read(source, 2048)
                    if free_at[sink] - now < args.queue_ms / 1e3:
                        free_at[sink] = max(free_at[sink], now) + len(packet) * 8e-6 / args.mbit
                        lines[sink].append((free_at[sink] + args.round_trip_ms / 2e3, packet))
            except BlockingIOError:
                pass
            while lines[sink] and lines[sink][0][0] <= now:
                os.write(sink, lines[sink].popleft()[1])


def main():
    parser = checking.parser(__doc__, has_fixture=False)
    parser.add_argument("model", help="a checkpoint's file")
    parser.add_argument("--blocks", default="1..5")
    parser.add_argument("--mbit", type=float, default=200)
    parser.add_argument("--round-trip-ms", type=float, default=100)
    parser.add_argument("--queue-ms", type=float, default=100)
    args = parser.parse_args()

    hosts, nodes = [f"giver{os.getpid()}", f"taker{os.getpid()}"], []
    stopped = threading.Event()

    def serve(host, *flags):
        nodes.append(subprocess.Popen(["ip", "netns", "exec", host, args.relay, "serve", "--json", "--quiet", *flags],
                                      stdout=subprocess.PIPE))
        return map(json.loads, nodes[-1].stdout)

    with tempfile.TemporaryDirectory() as disk:
        try:
            ends = [make_host(host, f"10.8.0.{number}") for number, host in enumerate(hosts, 1)]
            threading.Thread(target=carry, args=(ends, args, stopped)).start()
            address = next(serve(hosts[0], "--model", args.model, "--span", "0", "--listen", "10.8.0.1:4001"))["address"]
            marks = []
            for event in serve(hosts[1], "--join", address, "--blocks", args.blocks, "--data", disk):
                if event["event"] == "fetching":
                    marks.append((time.monotonic(), event["bytes"]))
                    if event["bytes"] == event["total_bytes"]:
                        break
            for words, (start, before) in [("with the search for a source", marks[0]), ("after the first chunk", marks[1])]:
                rate = (event["bytes"] - before) / (marks[-1][0] - start) / 1e6
                print(f"{event['bytes'] / 1e6:.0f} MB at {rate:.1f} MB/s, {8 * rate / args.mbit:.1%} of the link, {words}")
        finally:
            stopped.set()
            for node in nodes:
                node.kill()
                node.wait()
            for host in hosts:
                subprocess.run(["ip", "netns", "delete", host])


if __name__ == "__main__":
    main()
