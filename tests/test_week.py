"""A volunteer's week: pauses, hours, a limit on the disk, and a swarm that changes its model."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import ENVIRONMENT, MODEL, PATIENCE, RELAY, Process, reference, run, until

# No other test listens there, so a port that is freed stays free.
OWN_IP = f"127.88.{os.getpid() // 250 % 256}.{os.getpid() % 250 + 1}"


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
    peer = swarm.keep(Process(f"serve --join {founder.address} --listen {OWN_IP}:0 --weights {weights} {args}"))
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


def test_copies_of_a_file_go_when_the_disk_is_lowered(swarm, models, tmp_path):
    serve = f"serve --model {models[0]} --blocks 0..8 --data {tmp_path}/data"
    first = swarm.keep(Process(f"{serve} --disk 600000"))
    first.until("serving")
    until(lambda: size(tmp_path / "data/weights") > 400_000)
    first.kill()
    second = swarm.keep(Process(f"{serve} --disk 200000"))
    until(lambda: "keep the model's own files" in second.stderr())
    assert size(tmp_path / "data/weights") <= 200_000


def founder_at(swarm, model, earlier=None):
    """A founder at an address of its own, or in place of an earlier node."""
    if earlier:
        earlier.kill()
    return swarm.keep(Process(f"serve --model {model} --span 0 --listen {socket_of(earlier) if earlier else f'{OWN_IP}:0'}"))


def socket_of(node):
    return f"{OWN_IP}:{node.address.split('/')[4]}"


def the_store(weights):
    [store] = {part.parent for part in weights.glob("*/*")}
    return store


def test_only_a_model_that_its_swarm_has_left_makes_way_and_nobody_else_s_files(swarm, models, tmp_path):
    first, weights = founder_at(swarm, models[0]), tmp_path / "weights"
    volunteer(swarm, first, weights)
    old = the_store(weights)
    parts, limit = set(old.iterdir()), size(weights) * 3 // 2
    others = [old / "notes.txt", old / "block-1.bak", weights / "0123456789abcdef" / "block-0"]
    for file in others:
        file.parent.mkdir(exist_ok=True)
        file.write_text("mine")

    start, end = volunteer(swarm, founder_at(swarm, models[1]), weights, f"--disk {limit}")
    assert 2 <= end - start <= 4 and size(weights) <= limit and all(part.exists() for part in parts)

    assert volunteer(swarm, founder_at(swarm, models[1], first), weights, f"--disk {limit}") == [0, 9]
    assert not any(part.exists() for part in parts) and all(file.read_text() == "mine" for file in others)


def test_a_user_s_files_that_are_named_like_parts_outlast_a_left_model(swarm, models, tmp_path):
    first, weights = founder_at(swarm, models[0]), tmp_path / "weights"
    volunteer(swarm, first, weights, "--blocks 1..7")
    old = the_store(weights)
    # One has the place and the length of a block that was stored.
    hers = {"block-99": b"mine", "embedding": b"mine", "ends": b"", "block-3": b"m" * (old / "block-3").stat().st_size}
    for name, content in hers.items():
        (old / name).write_bytes(content)
    assert volunteer(swarm, founder_at(swarm, models[1], first), weights, "--disk 600kB") == [0, 9]
    assert {file.name: file.read_bytes() for file in old.iterdir()} == hers


def test_a_user_s_file_does_not_make_room_for_other_blocks_of_the_same_model(swarm, models, tmp_path):
    founder, weights = founder_at(swarm, models[0]), tmp_path / "weights"
    volunteer(swarm, founder, weights, "--blocks 1..3")
    hers = the_store(weights) / "block-0"
    hers.write_text("mine")
    os.utime(hers, (0, 0))
    volunteer(swarm, founder, weights, f"--blocks 4..6 --disk {size(weights) * 7 // 4}")
    assert hers.read_text() == "mine"


@pytest.mark.parametrize("is_private", [False, True])
def test_a_model_stays_while_a_peer_that_is_remembered_may_run_it(swarm, models, tmp_path, is_private):
    weights, key = tmp_path / "weights", f"--swarm-key {tmp_path}/key" if is_private else ""
    run("key", tmp_path / "key")
    first = swarm.keep(Process(f"serve --model {models[0]} --span 0 --listen {OWN_IP}:0 {key}"))
    ben = swarm.keep(Process(f"serve --join {first.address} --span 0 --listen {OWN_IP}:0 {key}"))
    ada = swarm.keep(Process(f"serve --join {first.address} --listen {OWN_IP}:0 --weights {weights} {key}"))
    ada.until("serving")
    until(lambda: any(f'"{socket_of(ben)}"' in file.read_text() for file in tmp_path.glob("cache/relay/relay-stores/*/*.json")))
    ada.kill()
    parts = list(weights.glob("*/*"))

    second = founder_at(swarm, models[1], first)
    ada = swarm.keep(Process(f"serve --join {second.address} --weights {weights} --blocks 0..9 --disk 600kB"))
    until(lambda: "taken by other models" in ada.stderr())
    assert all(part.exists() for part in parts)
    ben.kill()
    ada.until("serving")
    assert not any(part.exists() for part in parts)


def test_a_model_is_left_whichever_of_the_named_nodes_says_so(swarm, models, tmp_path):
    first, weights = founder_at(swarm, models[0]), tmp_path / "weights"
    other = swarm.keep(Process(f"serve --join {first.address} --span 0 --listen {OWN_IP}:0"))
    serve = f"serve --join {socket_of(first)},{socket_of(other)} --listen {OWN_IP}:0 --weights {weights} --disk 600kB"
    other.kill()
    ada = swarm.keep(Process(serve))
    ada.until("serving")
    ada.child.terminate()
    ada.child.wait()
    first.kill()
    founder_at(swarm, models[1], other)
    assert swarm.keep(Process(serve)).until("serving")["blocks"] == [0, 9]


def test_two_peers_that_fetch_at_once_stay_within_the_disk_that_they_share(swarm, models, tmp_path):
    weights, limit = tmp_path / "weights", 600_000
    founders = [founder_at(swarm, model) for model in models]
    serve = lambda founder: f"serve --join {founder.address} --weights {weights} --blocks 0..8 --disk {limit} --bandwidth 1"
    first = swarm.keep(Process(serve(founders[0])))
    until(lambda: size(weights) > 400_000)
    first.child.send_signal(signal.SIGSTOP)
    second = swarm.keep(Process(serve(founders[1])))
    until(lambda: "taken by other models" in second.stderr())
    first.child.send_signal(signal.SIGCONT)
    first.until("serving")
    assert size(weights) <= limit and second.child.poll() is None
