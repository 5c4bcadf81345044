"""What an operator does around running nodes: asking for help, replacing the binary, piping keys in, and filling a disk."""

import os
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path

import harness
import pytest
from harness import ENVIRONMENT, RELAY, request


@pytest.mark.parametrize("command", ["serve", "gateway", "up", "chat", "generate", "status", "plan", "reference", "export", "batch"])
def test_help_shows_no_password(command):
    variables = {f"RELAY_{name}": "https://ada:hunter2@localhost/model.gguf" for name in ("MODEL", "DRAFT", "GATEWAY")}
    shown = subprocess.run([RELAY, command, "--help"], env=variables, text=True, capture_output=True, check=True).stdout
    assert "RELAY_" in shown and "hunter2" not in shown


def test_up_adds_a_peer_after_its_binary_has_been_replaced(swarm, tmp_path, monkeypatch):
    monkeypatch.setattr(harness, "RELAY", shutil.copy(RELAY, tmp_path))
    up = swarm.up("--peers 2")
    os.remove(harness.RELAY)
    assert request(f"{up.url}/swarm/peers", "POST").status // 100 == 2


def test_keys_from_a_pipe_are_kept(swarm):
    swarm.serve("0..8")
    reader, writer = os.pipe()
    with open(reader):
        with open(writer, "w") as pipe:
            pipe.write('[ada]\nkey = "secret"\n')
        gateway = swarm.gateway(f"--keys-file /proc/{os.getpid()}/fd/{reader}")
        # An ordinary file that had been emptied would have lost its keys by then.
        time.sleep(4)
        assert request(f"{gateway.url}/v1/models", headers={"x-api-key": "secret"}).status == 200


def test_a_peer_that_cannot_save_its_new_port_serves_all_the_same(swarm, tmp_path):
    swarm.serve("0..8", f"--data {tmp_path}").kill()
    saved = (tmp_path / "swarm.json").read_bytes()
    with_no_room = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh"]
    command = [*with_no_room, RELAY, "serve", "--data", tmp_path, "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, env=ENVIRONMENT, stderr=subprocess.PIPE, text=True) as peer:
        (patience := threading.Timer(harness.PATIENCE, peer.kill)).start()
        try:
            for words in ("swarm.json in --data stays as it was", "serving blocks"):
                assert any(words in line for line in peer.stderr)
        finally:
            patience.cancel()
            peer.kill()
    assert (tmp_path / "swarm.json").read_bytes() == saved


def test_the_manual_s_commands_for_the_service_keep_its_settings(tmp_path):
    root = Path(__file__).parent.parent
    section = (root / "docs/OPERATING.md").read_text().split("## As a service")[1].split("\n## ")[0]
    for folder in ["etc/systemd/system", "usr/local/bin", "target/release"]:
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "target/release/relay").touch()
    (tmp_path / "docs").symlink_to(root / "docs")
    stand_ins = 'sudo() { "$@"; }; systemctl() { echo "$@"; }; journalctl() { :; }\n'
    scripts = [stand_ins + re.sub(" /(etc|usr)/", r" \1/", block) for block in re.findall("```sh\n(.*?)```", section, re.DOTALL)]
    follow = lambda script: subprocess.run(["sh", "-ec", script], cwd=tmp_path, text=True, capture_output=True, check=True).stdout
    follow(scripts[0])
    settings = tmp_path / "etc/relay.env"
    assert "RELAY_JOIN=ADDRESS" in settings.read_text() and settings.stat().st_mode & 0o777 == 0o600
    settings.write_text("RELAY_JOIN=mine\n")
    said = "".join(map(follow, scripts))
    assert settings.read_text() == "RELAY_JOIN=mine\n" and "restart relay" in said
