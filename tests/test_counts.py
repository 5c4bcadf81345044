"""What a peer has done for each member stays on its disk, under the right name."""

import contextlib
import json

import pytest
from harness import ENVIRONMENT, Process, run, until
from test_small_disks import small_disk
from test_wrong_dates import ask, founded, stop


@pytest.fixture(autouse=True)
def home(monkeypatch, tmp_path):
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setitem(ENVIRONMENT, "XDG_CACHE_HOME", str(tmp_path / "cache"))


def serve(swarm, invitation, data):
    peer = swarm.keep(Process(f"serve --join {invitation} --blocks 0..8 --listen 127.0.0.1:0 --data {data}"))
    peer.until("serving")
    return peer


def given(invitation):
    """By all members who have computed anything."""
    sums = {}
    for line in json.loads(run("--json", "status", "--users", "--join", invitation).stdout)["users"]:
        sums[line["member"]] = sums.get(line["member"], 0) + line["given"]["block_positions"]
    return {member: count for member, count in sums.items() if count}


def test_a_folder_that_passes_to_another_member_does_not_take_past_work_along(swarm, tmp_path):
    _, ada, ben = founded(swarm, tmp_path)
    for invitation, expected in [(ada, {"ada": 56}), (ben, {"ben": 56}), (ada, {"ada": 112})]:
        peer = serve(swarm, invitation, tmp_path / "data")
        ask(ben)
        assert until(lambda: given(ben)) == expected
        stop(peer)


def test_counts_are_saved_on_a_disk_that_has_filled_up(swarm, tmp_path):
    _, ada, ben = founded(swarm, tmp_path)
    with contextlib.ExitStack() as keepers:
        disk = small_disk(keepers, tmp_path / "disk", 1 << 20)
        peer = serve(swarm, ada, disk)
        with pytest.raises(OSError, match="No space"):
            (disk / "filler").write_bytes(bytes(1 << 20))
        ask(ben)
        stop(peer)
        (disk / "filler").unlink()
        serve(swarm, ada, disk)
        assert until(lambda: given(ben)) == {"ada": 56}


def test_counts_are_saved_within_seconds_however_seldom_the_peer_reports(swarm, tmp_path):
    _, ada, ben = founded(swarm, tmp_path)
    peer = swarm.keep(Process(f"serve --join {ada} --blocks 0..8 --listen 127.0.0.1:0 --data {tmp_path}/data --report-every 1h"))
    peer.until("serving")
    ask(ben)
    until(lambda: any(tmp_path.glob("data/use-*/*.json")), within=45)
