"""A volunteer's week: pauses, hours, a limit on the disk, and a swarm that changes its model."""

import json
import os
import subprocess
import time
from pathlib import Path

import pytest
from harness import ENVIRONMENT, MODEL, PATIENCE, RELAY, Process, reference, run, until

# No other test listens there, so a port that is freed stays free.
OWN_IP = "127.0.0.88"


@pytest.fixture(autouse=True)
def home(monkeypatch, tmp_path):
    """A pause reaches all of a user's peers."""
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setitem(ENVIRONMENT, "XDG_CACHE_HOME", str(tmp_path / "cache"))


def resident_mb(peer):
    return int(Path(f"/proc/{peer.child.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 1e6


def serving(address):
    return {peer["peer"] for peer in json.loads(run("status", "--json", "--join", address).stdout)["peers"] if peer["state"] == "serving"}


def test_a_paused_peer_hands_its_session_over_and_comes_back_as_itself(swarm, tmp_path):
    peer = swarm.serve("0..8", f"--step-ms 2 --data {tmp_path}/data")
    stream = swarm.gateway("--draft none").openai.completions.create(model=MODEL, prompt=[1], max_tokens=600, temperature=0, stream=True)
    tokens = next(stream).choices[0].token_ids
    other = swarm.serve("0..8", "--step-ms 2")
    assert b"the memory is free" in run("pause", "--data", tmp_path / "data").stderr
    assert tokens + [id for chunk in stream for id in chunk.choices[0].token_ids] == reference([1], 600)["tokens"]
    peer.until("paused")
    until(lambda: serving(swarm.join) == {other.peer})

    run("resume", "--data", tmp_path / "data")
    assert peer.until("listening")["address"] == peer.address
    until(lambda: serving(swarm.join) == {peer.peer, other.peer})


def test_a_founder_with_no_folder_frees_its_memory_and_finds_its_swarm_again(swarm):
    founder = swarm.keep(Process("serve --model seeded:600 --blocks 0..600 --cache-positions 256"))
    founder.until("serving")
    # A bootstrap node is not paused.
    other = swarm.keep(Process(f"serve --join {founder.address} --span 0"))
    until(lambda: serving(other.address) >= {founder.peer})
    before = resident_mb(founder)
    run("pause")
    founder.until("paused")
    assert resident_mb(founder) < before / 2
    until(lambda: founder.peer not in serving(other.address))

    run("resume")
    assert founder.until("listening")["address"] == founder.address
    until(lambda: founder.peer in serving(other.address))
    founder.child.terminate()
    assert founder.child.wait() == 0


def test_a_peer_that_finds_nobody_after_a_pause_waits_for_its_swarm(swarm):
    first = swarm.keep(Process(f"serve --model {MODEL} --span 0 --listen {OWN_IP}:0"))
    socket = f"{OWN_IP}:{first.address.split('/')[4]}"
    peer = swarm.keep(Process(f"serve --join {socket} --span 2"))
    peer.until("serving")
    run("pause")
    peer.until("paused")
    first.kill()
    run("resume")
    until(lambda: "; trying again" in peer.stderr())
    swarm.keep(Process(f"serve --model {MODEL} --span 0 --listen {socket}"))
    peer.until("serving")


@pytest.mark.parametrize("hours, event", [((5, 3600), "listening"), ((-3600, 5), "paused")])
def test_it_begins_and_ends_at_its_hours_by_the_local_clock(monkeypatch, hours, event):
    monkeypatch.setitem(ENVIRONMENT, "TZ", "LOC-5")
    began = time.time()
    times = "-".join(time.strftime("%H:%M:%S", time.gmtime(began + 5 * 3600 + seconds)) for seconds in hours)
    command = ["timeout", str(PATIENCE), RELAY, "--json", "serve", "--model", MODEL, "--hours", times]
    with subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE) as peer:
        has_come = event in (json.loads(line)["event"] for line in peer.stdout)
        waited = time.time() - began
        peer.terminate()
    assert has_come and waited > 4


@pytest.mark.parametrize("zone", ["AEST-10AEDT", "NZST-12NZDT"])
def test_its_hours_are_those_that_date_shows_however_the_zone_is_named(swarm, monkeypatch, zone):
    monkeypatch.setitem(ENVIRONMENT, "TZ", zone)
    hour = int(subprocess.check_output(["date", "+%H"], env=ENVIRONMENT))
    peer = swarm.keep(Process(f"serve --model {MODEL} --hours {hour}-{(hour + 2) % 24}"))
    assert "UTC" not in peer.stderr()


def test_it_says_so_if_it_cannot_read_the_zone_of_its_hours(swarm, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "TZ", "Asia/Tokio")
    hour = time.gmtime().tm_hour
    peer = swarm.keep(Process(f"serve --model {MODEL} --hours {hour}-{(hour + 2) % 24}"))
    assert "--hours goes by UTC" in peer.stderr()


@pytest.fixture
def models(tmp_path):
    for blocks in (8, 9):
        run("export", tmp_path / f"model{blocks}", "--model", f"seeded:{blocks}")
    return tmp_path / "model8", tmp_path / "model9"


def size(weights):
    return sum(part.stat().st_size for part in weights.glob("*/*"))


def volunteer(swarm, founder, weights, args=""):
    """Serves once, and says which blocks."""
    peer = swarm.keep(Process(f"serve --join {founder.address} --weights {weights} {args}"))
    blocks = peer.until("serving")["blocks"]
    peer.child.terminate()
    peer.child.wait()
    return blocks


def test_it_holds_and_keeps_only_what_its_disk_allows(swarm, models, tmp_path):
    founder, weights = swarm.keep(Process(f"serve --model {models[0]} --span 0")), tmp_path / "weights"
    assert volunteer(swarm, founder, weights) == [0, 8]
    limit = size(weights) // 2
    start, end = volunteer(swarm, founder, weights, f"--disk {limit}")
    assert 2 <= end - start <= 4 and size(weights) <= limit
    elsewhere = [0, 2] if start >= 2 else [6, 8]
    assert volunteer(swarm, founder, weights, "--disk {} --blocks {}..{}".format(limit, *elsewhere)) == elsewhere
    assert size(weights) <= limit
    with pytest.raises(subprocess.CalledProcessError) as refused:
        run("serve", "--join", founder.address, "--weights", weights, "--disk", str(limit), "--span", "8")
    assert refused.value.returncode == 2 and b"--disk" in refused.value.stderr


def test_only_a_model_that_its_swarm_has_left_makes_way_and_nobody_else_s_files(swarm, models, tmp_path):
    first, weights = swarm.keep(Process(f"serve --model {models[0]} --span 0 --listen {OWN_IP}:0")), tmp_path / "weights"
    volunteer(swarm, first, weights)
    [old] = {part.parent for part in weights.glob("*/*")}
    parts, limit = set(old.iterdir()), f"--disk {size(weights) * 3 // 2}"
    others = [old / "notes.txt", old / "block-1.bak", weights / "0123456789abcdef" / "block-0"]
    for file in others:
        file.parent.mkdir(exist_ok=True)
        file.write_text("mine")

    another_swarm = swarm.keep(Process(f"serve --model {models[1]} --span 0"))
    with pytest.raises(subprocess.CalledProcessError) as refused:
        run("serve", "--join", another_swarm.address, "--weights", weights, *limit.split())
    assert b"no room" in refused.value.stderr and all(part.exists() for part in parts)

    first.kill()
    second = swarm.keep(Process(f"serve --model {models[1]} --span 0 --listen {OWN_IP}:{first.address.split('/')[4]}"))
    assert volunteer(swarm, second, weights, limit) == [0, 9]
    assert not any(part.exists() for part in parts) and all(file.read_text() == "mine" for file in others)


def test_with_room_to_spare_a_left_model_goes_after_a_week(swarm, models, tmp_path):
    first, weights = swarm.keep(Process(f"serve --model {models[0]} --span 0 --listen {OWN_IP}:0")), tmp_path / "weights"
    volunteer(swarm, first, weights)
    [old] = {part.parent for part in weights.glob("*/*")}
    first.kill()
    second = swarm.keep(Process(f"serve --model {models[1]} --span 0 --listen {OWN_IP}:{first.address.split('/')[4]}"))
    volunteer(swarm, second, weights)
    assert (old / "block-0").exists()
    os.utime(tmp_path / f"cache/relay/models/{old.name}.left", (0, time.time() - 8 * 24 * 3600))
    swarm.keep(Process(f"serve --join {second.address} --weights {weights}"))
    until(lambda: not old.exists())


def test_a_user_s_file_that_is_named_like_a_block_outlasts_a_left_model(swarm, models, tmp_path):
    first, weights = swarm.keep(Process(f"serve --model {models[0]} --span 0 --listen {OWN_IP}:0")), tmp_path / "weights"
    volunteer(swarm, first, weights)
    [old] = {part.parent for part in weights.glob("*/*")}
    limit = f"--disk {size(weights) * 3 // 2}"
    (old / "block-99").write_text("mine")
    first.kill()
    second = swarm.keep(Process(f"serve --model {models[1]} --span 0 --listen {OWN_IP}:{first.address.split('/')[4]}"))
    assert volunteer(swarm, second, weights, limit) == [0, 9]
    assert [(file.name, file.read_text()) for file in old.iterdir()] == [("block-99", "mine")]
