"""Somebody is shut out, and a command is in a poor place to hear of it."""

import json
import subprocess
import termios

import pytest
from harness import ENVIRONMENT, PATIENCE, Process, Swarm, run, until
from test_terminal import Terminal

# No other test listens there, so a port that is freed stays free.
HERE = "--listen 127.0.0.90:0"


@pytest.fixture
def on(monkeypatch, tmp_path):
    """Commands run on that machine from here on."""

    def on(machine):
        for variable in ("XDG_STATE_HOME", "XDG_CACHE_HOME"):
            monkeypatch.setitem(ENVIRONMENT, variable, str(tmp_path / machine))

    return on


def succeeds(command):
    try:
        return bool(run(*command.split()))
    except subprocess.CalledProcessError:
        return False


def is_served(way_in):
    return succeeds(f"generate --ids 1 --max-tokens 1 --join {way_in}")


def found(swarm, data):
    """Gives the invitation."""
    founder = swarm.keep(Process(f"serve --invite --model seeded:2 --span 0 {HERE} --data {data}"))
    return founder.until("invitation")["invitation"]


def replace_key(swarm, data):
    swarm.processes[0].kill()
    (data / "swarm.key").unlink()
    found(swarm, data)


def test_a_chat_that_waits_for_a_question_ends_with_its_key(on, swarm, tmp_path):
    on("founder")
    terminal = Terminal("chat", found(swarm, tmp_path / "founded"))
    try:
        terminal.until(">>>$")
        replace_key(swarm, tmp_path / "founded")
        terminal.until("replaced")
        assert terminal.child.wait(PATIENCE) == 2
        assert termios.tcgetattr(terminal.ours)[3] & termios.ICANON
    finally:
        terminal.kill()


@pytest.mark.parametrize("name", ["link", "founded/../founded"])
def test_a_gateway_ends_with_its_key_whatever_the_founder_s_folder_is_called(on, swarm, tmp_path, name):
    on("founder")
    swarm.join = found(swarm, tmp_path / "founded")
    gateway = swarm.gateway()
    (tmp_path / "link").symlink_to("founded")
    replace_key(swarm, tmp_path / name)
    assert gateway.child.wait(PATIENCE) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/members-nobody-who-knows-is-up.md")
def test_a_member_who_was_removed_while_all_were_off_gets_no_token(on, tmp_path):
    with Swarm() as swarm:
        on("founder")
        founder = swarm.keep(Process(f"serve --members --model seeded:2 --span 0 {HERE} --data {tmp_path}/founded"))
        added = run("--json", "members", "add", "ada", "ben", "eve", "--data", tmp_path / "founded")
        ada, ben, eve = (json.loads(line)["invitation"] for line in added.stdout.splitlines())
        serve = f"serve {ada} --blocks 0..2 {HERE} --data {tmp_path}/data"
        on("ada")
        peer = swarm.keep(Process(serve))
        peer.until("serving")
        peer.kill()
        founder.kill()
        on("founder")
        run("members", "remove", "eve", "--data", tmp_path / "founded")

        on("ada")
        peer = swarm.keep(Process(serve))
        for name, invitation in (("ben", ben), ("eve", eve)):
            on(name)
            until(lambda way_in=f"{invitation},{peer.address}": succeeds(f"status --join {way_in}"))
        peer.until("serving")
        assert not is_served(f"{eve},{peer.address}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/invite-a-replaced-key-on-another-machine.md")
def test_a_replaced_key_is_refused_on_the_founder_s_other_machine(on, tmp_path):
    with Swarm() as swarm:
        on("founder")
        old = found(swarm, tmp_path / "founded")
        on("eve")
        eve = swarm.keep(Process(f"serve {old} --blocks 0..2 {HERE}"))
        eve.until("serving")
        on("founder")
        replace_key(swarm, tmp_path / "founded")

        on("laptop")
        assert not is_served(f"{old},{eve.address}")
