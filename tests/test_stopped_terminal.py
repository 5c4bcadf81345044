"""A node whose terminal takes no output, as after Ctrl-S."""

import os
import pty
import subprocess
import termios
from contextlib import contextmanager

from harness import ENVIRONMENT, PATIENCE, RELAY, run


@contextmanager
def stopped_once_serving(args):
    master, terminal = pty.openpty()
    peer = subprocess.Popen([RELAY, "serve", *args.split()], env=ENVIRONMENT, stdin=terminal, stdout=terminal, stderr=terminal)
    try:
        seen = b""
        while b"serving blocks" not in seen:
            seen += os.read(master, 4096)
        termios.tcflow(terminal, termios.TCOOFF)
        yield peer
    finally:
        peer.kill()
        peer.wait()
        os.close(master), os.close(terminal)


def test_a_peer_serves_on_and_leaves_when_it_is_told_to(swarm):
    swarm.serve("0..4")
    with stopped_once_serving(f"--join {swarm.join} --blocks 4..8 --log debug --report-every 1s") as peer:
        run("generate", "--join", swarm.join, "--ids", "1", "--max-tokens", "5")
        peer.terminate()
        assert peer.wait(PATIENCE) == 0


def test_a_second_signal_stops_one_that_is_stuck_in_writing_an_event():
    with stopped_once_serving("--json --model hashed:4 --blocks 0..4") as peer:
        for _ in range(PATIENCE):
            peer.terminate()
            try:
                assert peer.wait(1) == 1
                return
            except subprocess.TimeoutExpired:
                pass
        raise AssertionError("it still runs")
