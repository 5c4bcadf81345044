"""A node's stdout takes no more."""

import json
import resource
import signal
import subprocess

from harness import ENVIRONMENT, PATIENCE, RELAY, run, until

SERVE = [RELAY, "--json", "serve", "--model", "seeded:2", "--report-every", "1s"]


def test_a_peer_serves_on_while_its_log_has_no_room_and_leaves_only_whole_lines(tmp_path):
    log, errors = tmp_path / "log", tmp_path / "errors"
    log.write_text("\n" * 100_000)
    with log.open("a") as stdout, errors.open("w") as stderr:
        # With the signal ignored, a limit on the size of files fails a write as a full disk does.
        command = ["sh", "-c", f'trap "" {signal.SIGXFSZ:d}; exec "$@"', "sh", *SERVE]
        peer = subprocess.Popen(command, env=ENVIRONMENT, stdout=stdout, stderr=stderr)
    try:
        until(lambda: "contribution" in log.read_text() and "serving" in log.read_text())
        full = log.stat().st_size + 200
        resource.prlimit(peer.pid, resource.RLIMIT_FSIZE, (full, resource.RLIM_INFINITY))
        until(lambda: peer.poll() is not None or "is dropped" in errors.read_text())
        run("generate", "--join", json.loads(log.read_text().split()[0])["address"], "--ids", "1", "--max-tokens", "1")

        resource.prlimit(peer.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        until(lambda: log.stat().st_size > full + 200)
        peer.terminate()
        assert peer.wait(PATIENCE) == 0
    finally:
        peer.kill()
    assert all("event" in json.loads(line) for line in log.read_text().strip().splitlines())
    assert errors.read_text().count("is dropped") == 1


def test_a_peer_ends_with_the_reader_of_its_pipe():
    with subprocess.Popen(["timeout", str(PATIENCE), *SERVE], env=ENVIRONMENT, stdout=subprocess.PIPE) as peer:
        peer.stdout.close()
        assert peer.wait() == 1


def test_a_line_that_was_cut_short_is_finished_after_a_pause(tmp_path, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "state"))
    log, errors = tmp_path / "log", tmp_path / "errors"
    log.write_text("\n" * 100_000)
    with log.open("a") as stdout, errors.open("w") as stderr:
        command = ["sh", "-c", f'trap "" {signal.SIGXFSZ:d}; exec "$@"', "sh", *SERVE]
        peer = subprocess.Popen(command, env=ENVIRONMENT, stdout=stdout, stderr=stderr)
    try:
        until(lambda: "serving" in log.read_text())
        resource.prlimit(peer.pid, resource.RLIMIT_FSIZE, (log.stat().st_size + 10, resource.RLIM_INFINITY))
        until(lambda: "is dropped" in errors.read_text())
        run("pause")
        resource.prlimit(peer.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        run("resume")
        until(lambda: log.read_text().count('"listening"') == 2)
        peer.terminate()
        peer.wait(PATIENCE)
    finally:
        peer.kill()
    assert all("event" in json.loads(line) for line in log.read_text().strip().splitlines())
