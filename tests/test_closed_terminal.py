"""A peer's terminal is closed."""

import os
import pty
import signal
import subprocess
from contextlib import contextmanager

from harness import ENVIRONMENT, PATIENCE, RELAY, reference, run, until


@contextmanager
def peer_whose_terminal_is_closed(swarm, *prefix):
    window, inside = pty.openpty()
    command = ["setsid", "--ctty", "env", *prefix, RELAY, "serve", "--json", "--join", swarm.join, "--blocks", "4..8", "--report-every", "1s"]
    peer = subprocess.Popen(command, env=ENVIRONMENT, stdin=inside, stdout=inside, stderr=inside)
    try:
        os.close(inside)
        with open(window, "rb") as shown:
            next(line for line in shown if b'"complete"' in line)
        yield peer
    finally:
        peer.kill()
        peer.wait()


def test_it_takes_its_leave_however_often_it_is_told(swarm):
    swarm.serve("0..4")
    with peer_whose_terminal_is_closed(swarm, "--default-signal=HUP") as peer:
        until(lambda: peer.send_signal(signal.SIGHUP) or peer.poll() is not None)
        assert peer.returncode == 0


def test_it_goes_on_if_it_was_started_to_ignore_that(swarm):
    # The answer takes over 3 s, in which the peer has reports to write.
    swarm.serve("0..4", "--position-ms 20")
    with peer_whose_terminal_is_closed(swarm, "--ignore-signal=HUP") as peer:
        answer = run(*f"generate --json --join {swarm.join} --ids 1 --max-tokens 40 --temperature 0".split(), text=True)
        assert reference([1], 40)["digest"] in answer.stdout and peer.poll() is None
        peer.terminate()
        assert peer.wait(PATIENCE) == 0
