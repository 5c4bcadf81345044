"""A founder runs as a service, under a user of its own, and its operator manages it with sudo."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import ENVIRONMENT, PATIENCE, RELAY, Swarm, run

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it needs a second user")
USER = 61234


class Service:
    def __init__(self, folder):
        self.data, self.home, self.running = folder / "data", folder / "home", []
        folder.chmod(0o755)
        self.program = shutil.copy(RELAY, folder)
        for own in (self.data, self.home):
            own.mkdir(0o700)
            os.chown(own, USER, USER)

    def start(self):
        """Its first event."""
        command = ["timeout", str(2 * PATIENCE), self.program, "--json", "serve", "--members", "--model", "seeded:2", "--listen", "127.0.0.89:0"]
        environment = {**ENVIRONMENT, "XDG_CACHE_HOME": self.home, "XDG_STATE_HOME": self.home, "RELAY_DATA": self.data}
        self.running.append(subprocess.Popen(command, env=environment, user=USER, group=USER, extra_groups=[], stdout=subprocess.PIPE))
        return json.loads(self.running[-1].stdout.readline())

    def stop(self):
        for child in self.running:
            child.terminate()
            child.communicate()
        self.running.clear()

    def sudo(self, *args):
        return run("--json", *args, "--data", self.data, umask=0o077).stdout


@pytest.fixture
def service(monkeypatch, tmp_path):
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "root"))
    # pytest's own folders are closed to other users.
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        service = Service(Path(folder))
        assert service.start()["event"] == "listening"
        yield service
        service.stop()


def test_the_service_knows_of_a_removal_that_root_has_made_while_it_was_stopped(service, monkeypatch, tmp_path):
    ada, eve = (json.loads(line)["invitation"] for line in service.sudo("members", "add", "ada", "eve").splitlines())
    service.stop()
    service.sudo("members", "remove", "eve")
    (service.data / "relay-serving").unlink()
    service.sudo("pause")
    service.sudo("resume")
    assert {file.stat().st_uid for file in service.data.rglob("*")} == {USER}

    address = service.start()["address"]
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "members"))
    with pytest.raises(subprocess.CalledProcessError) as refused:
        run("status", "--join", f"{eve},{address}")
    assert b"has removed `eve`" in refused.value.stderr
    with Swarm() as swarm:
        swarm.join = f"{ada},{address}"
        swarm.serve("0..2", "--listen 127.0.0.1:0")


@pytest.mark.parametrize("name", ["members-????????????????", "removed-*"])
def test_the_service_does_not_start_without_removals_that_it_may_not_read(service, name):
    service.sudo("members", "remove", "--unlisted", "eve")
    service.stop()
    [file] = service.data.glob(name)
    os.chown(file, 0, 0)
    refusal = service.start()
    assert refusal["event"] == "error" and f"cannot read {file}" in refusal["message"]
    assert file.stat().st_uid == 0
