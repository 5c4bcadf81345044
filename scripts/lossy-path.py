#!/usr/bin/env python3
"""Runs a command in a new network namespace, in which 192.0.2.2 leads back to 192.0.2.1 over a long, lossy path.

    sudo scripts/lossy-path.py --round-trip-ms 70 --loss 0.003 -- COMMAND...

Each direction is a link with a queue of one round trip, then a delay. It needs /dev/net/tun and iproute2, and no netem.
"""

import argparse
import collections
import ctypes
import fcntl
import os
import random
import select
import struct
import subprocess
import time

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
CLONE_NEWNET = 0x40000000


def open_tunnel() -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN | IFF_NO_PI))
    for command in ["link set lo up", "addr add 192.0.2.1 peer 192.0.2.2 dev far", "link set far up txqueuelen 10000"]:
        subprocess.run(["ip", *command.split()], check=True)
    return tunnel


class Direction:
    """The packets that are on their way from one port to another."""

    def __init__(self) -> None:
        self.free_at = 0.0
        self.packets: collections.deque[tuple[float, bytes]] = collections.deque()

    def send(self, packet: bytes, path: argparse.Namespace) -> None:
        now, round_trip = time.monotonic(), path.round_trip_ms / 1e3
        if random.random() < path.loss or self.free_at > now + round_trip:
            return
        self.free_at = max(self.free_at, now) + len(packet) * 8e-6 / path.mbit
        # Swapping the two addresses leaves every checksum as it was.
        mirrored = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
        self.packets.append((self.free_at + round_trip / 2, mirrored))


def carry(tunnel: int, path: argparse.Namespace, command: subprocess.Popen[bytes]) -> None:
    directions: dict[bool, Direction] = {False: Direction(), True: Direction()}
    while command.poll() is None:
        due = min((it.packets[0][0] for it in directions.values() if it.packets), default=time.monotonic() + 0.1)
        select.select([tunnel], [], [], max(0.0, due - time.monotonic()))
        try:
            while packet := os.read(tunnel, 2048):
                if packet[0] == 0x45:
                    directions[packet[20:22] < packet[22:24]].send(packet, path)
        except BlockingIOError:
            pass
        for direction in directions.values():
            while direction.packets and direction.packets[0][0] <= time.monotonic():
                os.write(tunnel, direction.packets.popleft()[1])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--round-trip-ms", type=float, default=70)
    parser.add_argument("--loss", type=float, default=0.003, help="the share of packets lost, in each direction")
    parser.add_argument("--mbit", type=float, default=100)
    parser.add_argument("command", nargs="+")
    path = parser.parse_args()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        parser.error("only root can make a network namespace")
    tunnel = open_tunnel()
    command = subprocess.Popen(path.command)
    carry(tunnel, path, command)
    return command.returncode


if __name__ == "__main__":
    raise SystemExit(main())
