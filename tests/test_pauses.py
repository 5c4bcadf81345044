"""A pause is no new start: whatever the words of `relay serve` have come to mean meanwhile, the same peer comes back."""

import json
import os
import pty
import re
import shutil
import signal
import socket
import subprocess
import threading
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import ENVIRONMENT, MODEL, PATIENCE, RELAY, Process, run, until
from internet import Internet, why_not
from test_hub_names import gguf, hub  # noqa: F401
from test_small_disks import small_disk
from world import Command

# ruff: noqa: F811

# No other test listens there, so a port that is freed stays free.
HERE = "--listen 127.0.0.91:0"
# The flags of `relay serve`, and the files that are deleted during the pause. The last row has a test of its own.
TABLE = {
    "limits": ("--join {swarm} --no-gossip --name ada --guests 3 --memory 500MB --bandwidth 50 --priority normal --span 8 --device cpu", ""),
    "reports": ("--cache-positions 512 --step-ms 1 --position-ms 0.1 --report-every 1s --metrics 127.0.0.91:0 --model seeded:2", ""),
    "output": ("--model seeded:2 --json --quiet --log relay=info --threads 1 --hours 0-12,12-24", ""),
    "own copy": ("--model model --data data --blocks 0..8", "model"),
    "swarm's copy": ("--join {swarm} --model model --weights weights --disk 1GB", "model"),
    "piped key": ("--model seeded:2 --swarm-key pipe", ""),
    "passing key": ("--model seeded:2 --swarm-key key", "key"),
    "founder": ("--invite --no-mdns --no-port-mapping --announce 127.0.0.91:0", "cache"),
    "members": ("--members --assume-current --port-mapping --model model --data data", "model"),
    "neighbour": ("--nearby --announce ben.test:4001", ""),
}


@pytest.fixture(autouse=True)
def home(monkeypatch, tmp_path):
    """A pause reaches all of a user's peers."""
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setitem(ENVIRONMENT, "XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.chdir(tmp_path)


@contextmanager
def started(args, prefix=(), environment=ENVIRONMENT):
    command = Command(SimpleNamespace(prefix=prefix), args, environment)
    try:
        yield command
    finally:
        command.child.kill()
        command.child.wait()
        print(args, *command.lines, command.said(), sep="\n")


def says(peer, event, times=1):
    until(lambda: len(peer.events(event)) >= times or peer.child.poll() is not None)
    return peer.events(event)[times - 1]


def pause(peer, times=1):
    run("pause")
    says(peer, "paused", times)


def digest(*way_in):
    def answer():
        command = [RELAY, "--json", "generate", "--ids", "1,2", "--max-tokens", "2", "--join", *way_in]
        asked = subprocess.run(command, env=ENVIRONMENT | {"XDG_STATE_HOME": "/dev/null"}, capture_output=True, check=False, timeout=PATIENCE)
        return json.loads(asked.stdout.splitlines()[-1]).get("digest")

    return until(answer)


def test_the_table_has_every_flag():
    flags = set(re.findall(r"^ +(?:-\w, )?(--[a-z-]+)", run("serve", "--help", text=True).stdout, re.MULTILINE))
    assert flags - {"--help"} == {word for row, _ in [*TABLE.values(), (HERE, "")] for word in row.split() if word.startswith("--")}


@pytest.mark.parametrize("row", list(TABLE)[:-1])
def test_the_same_peer_comes_back(swarm, row):
    flags, deleted = TABLE[row]
    run("export", "model", "--model", MODEL)
    run("key", "key")
    key = Path("key").read_text()
    Path("copy").write_text(key)
    os.mkfifo("pipe")
    if "pipe" in flags:
        threading.Thread(target=Path("pipe").write_text, args=[key], daemon=True).start()
    if "{swarm}" in flags:
        flags = flags.format(swarm=swarm.keep(Process(f"serve --model {shutil.copytree('model', 'theirs/model')} --span 0")).address)

    # `Command` gives these two itself.
    with started(f"serve {HERE} {flags}".replace("--json", "").replace("--threads 1", "")) as peer:
        says(peer, "serving")
        way_in = [says(peer, "listening")["address"], *["--swarm-key", "copy"] * ("--swarm-key" in flags)]
        if "--invite" in flags:
            way_in = [says(peer, "invitation")["invitation"]]
        if "--members" in flags:
            way_in = [run("members", "add", "ben", "--data", "data", text=True).stdout.strip()]
        before = digest(*way_in)
        pause(peer)
        for path in map(Path, deleted.split()):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        run("resume")
        says(peer, "serving", 2)
        pause(peer, 2)
        run("resume")
        says(peer, "serving", 3)
        assert digest(*way_in) == before
        for event, field in [("listening", "address"), ("serving", "blocks"), ("metrics", "http"), ("invitation", "invitation")]:
            assert len({str(line[field]) for line in peer.events(event)}) <= 1
        peer.child.terminate()
        assert peer.child.wait(PATIENCE) == 0


def test_a_neighbour_whose_name_is_unknown_for_now_waits_for_its_own_swarm(tmp_path):
    if reason := why_not():
        pytest.skip(f"it needs network namespaces: {reason}")
    with closing(Internet()) as internet, ExitStack() as running:
        ada, ben, cy = internet.neighbours(3)
        elsewhere = ENVIRONMENT | {"XDG_STATE_HOME": str(tmp_path / "others")}

        def found(machine, model):
            founder = running.enter_context(started(f"serve --model {model} --span 0 --listen 0.0.0.0:4001", machine.prefix, elsewhere))
            says(founder, "listening")
            return founder

        founder, hosts = found(ada, "seeded:2"), tmp_path / "hosts"
        hosts.write_text(f"{ben.public_ip} ben.test\n")
        named = [*ben.prefix, "unshare", "--mount", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
        peer = running.enter_context(started(f"serve --listen 0.0.0.0:4001 {TABLE['neighbour'][0]}", named))
        says(peer, "serving")
        hosts.write_text("")
        pause(peer)
        founder.child.kill()
        found(cy, "seeded:3")
        run("resume")
        until(lambda: "; trying again" in peer.said() or len(peer.events("listening")) > 1)
        found(ada, "seeded:2")
        assert says(peer, "serving", 2)["blocks"] == [0, 2]


def test_a_peer_listens_at_its_name_s_new_address_if_the_machine_has_lost_the_old_one(tmp_path):
    if reason := why_not():
        pytest.skip(f"it needs network namespaces: {reason}")
    with closing(Internet()) as internet:
        ben, hosts = internet.server(), tmp_path / "hosts"
        ben.ip("address add 192.168.7.1/32 dev lo")
        hosts.write_text("192.168.7.1 ben.test\n")
        named = [*ben.prefix, "unshare", "--mount", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
        with started("serve --model seeded:2 --listen ben.test:4001", named) as peer:
            says(peer, "serving")
            ben.ip("address add 192.168.7.2/32 dev lo")
            pause(peer)
            hosts.write_text("192.168.7.2 ben.test\n")
            ben.ip("address del 192.168.7.1/32 dev lo")
            run("resume")
            assert says(peer, "listening", 2)["address"].startswith("/ip4/192.168.7.2/tcp/4001/")


def test_a_founder_keeps_her_commit(hub):
    with started(f"serve {HERE} --model hf:ada/fish") as peer:
        says(peer, "serving")
        before = digest(says(peer, "listening")["address"])
        pause(peer)
        hub.commit({"README.md": b"It has moved."})
        run("resume")
        says(peer, "serving", 2)
        assert digest(says(peer, "listening", 2)["address"]) == before


def test_a_founder_waits_for_her_model_and_serves_no_other():
    run("export", "model", "--model", "seeded:2")
    run("export", "other", "--model", "seeded:3")
    with started(f"serve {HERE} --model model") as peer:
        says(peer, "serving")
        pause(peer)
        Path("model").rename("hers")
        Path("other").rename("model")
        run("resume")
        until(lambda: "before its pause" in peer.said() or len(peer.events("listening")) > 1)
        shutil.rmtree("model")
        Path("hers").rename("model")
        assert says(peer, "serving", 2)["blocks"] == [0, 2]


def test_a_peer_whose_key_was_replaced_during_its_pause_ends():
    with (
        started(f"serve {HERE} --invite --model seeded:2 --span 0 --data founded") as founder,
        started(f"serve {says(founder, 'invitation')['invitation']} --span 1") as peer,
    ):
        says(peer, "serving")
        pause(peer)
        Path("founded/swarm.key").unlink()
        run("resume")
        assert peer.child.wait(PATIENCE) == 2 and "nobody would be shut out" in peer.said()


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
def test_a_paused_peer_stops_cleanly(number):
    with started(f"serve {HERE} --model seeded:2", ["env", "--default-signal"]) as peer:
        says(peer, "serving")
        pause(peer)
        peer.child.send_signal(number)
        assert peer.child.wait(PATIENCE) == 0


def test_a_founder_that_is_still_reading_its_model_pauses_and_stops():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        silent.settimeout(PATIENCE)
        with started(f"serve {HERE} --data data --model http://127.0.0.1:{silent.getsockname()[1]}/model.gguf") as peer:
            with silent.accept()[0]:
                assert b"the memory is free" in run("pause", "--data", "data").stderr
                says(peer, "paused")
            run("resume", "--data", "data")
            with silent.accept()[0]:
                peer.child.terminate()
                assert peer.child.wait(PATIENCE) == 0


def test_a_peer_that_has_outlived_its_terminal_comes_back(swarm):
    join = swarm.keep(Process("serve --model seeded:2 --span 0")).address
    window, inside = pty.openpty()
    peer = subprocess.Popen([RELAY, "--json", "serve", "--join", join], env=ENVIRONMENT, stdin=inside, stdout=inside, stderr=inside)
    try:
        os.close(inside)
        with open(window, "rb") as shown:
            next(line for line in shown if b'"serving"' in line)
        run("pause")
        run("resume")
        digest(join)
        peer.terminate()
        assert peer.wait(PATIENCE) == 0
    finally:
        peer.kill()
        peer.wait()


def test_a_peer_on_a_full_disk_pauses(monkeypatch, tmp_path):
    with ExitStack() as keepers:
        disk = small_disk(keepers, tmp_path / "disk", 1 << 16)
        monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(disk))
        with started(f"serve {HERE} --model seeded:2") as peer:
            says(peer, "serving")
            with pytest.raises(OSError, match="No space"):
                (disk / "filler").write_bytes(bytes(1 << 17))
            pause(peer)


def test_pause_does_not_claim_to_have_stopped_the_peers_of_up(swarm):
    up = swarm.up("--peers 1")
    with pytest.raises(subprocess.CalledProcessError) as refused:
        run("pause")
    assert b"`relay up` go on" in refused.value.stderr
    up.child.terminate()
    up.child.wait()
    run("pause")
