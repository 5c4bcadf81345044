"""A member's identity and totals outlast its cache, also where an earlier release left them in it."""

import json
import shutil

import internet
import pytest
from harness import run
from released import running, unpack


def test_a_seat_moves_out_of_the_cache_whole(tmp_path):
    said, home = unpack("9d86995d", tmp_path), tmp_path / "member"
    earned = json.loads((tmp_path / "friend/data/relay-totals.json").read_text())["block_positions"]
    found = "serve --invite --model seeded:2 --span 0 --listen 127.0.0.1:0"
    with running([], tmp_path / "host", found, "invitation") as founder:

        def member():
            with running([], home, f"serve {founder['invitation']['invitation']} --span 2", "serving") as events:
                peer, address = events["listening"]["peer"], events["listening"]["address"]
                key = next(tmp_path.glob("host/state/relay/founded/*/swarm.key"))
                peers = json.loads(run("status", "--json", "--join", address, "--swarm-key", key).stdout)["peers"]
                return peer, next(each["block_positions"] for each in peers if each["peer"] == peer)

        member()
        seat = next(home.glob("state/relay/seats/*/1")).relative_to(home / "state")
        shutil.rmtree(home / "state")
        (home / "cache" / seat).mkdir(parents=True)
        for name in ["lock", "identity.key", "relay-totals.json"]:
            shutil.copy(tmp_path / "friend/data" / name, home / "cache" / seat)
        (home / "cache" / seat / "use-1").mkdir()
        (home / "cache" / seat / "use-1/2027-01-10.json").write_text("a day's counts")

        for _ in range(2):
            assert member() == (said["friend"]["peer"], earned) and earned > 0
            assert (home / "state" / seat / "use-1/2027-01-10.json").read_text() == "a day's counts"
            shutil.rmtree(home / "cache")


def test_a_founder_and_her_friend_come_back_as_themselves_from_state_that_is_read_only(tmp_path):
    if reason := internet.why_not():
        pytest.skip(f"no namespaces: {reason}")
    read_only = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind -o ro state state && exec "$@"', "sh"]
    run("export", tmp_path / "model", "--model", "seeded:2")
    found = f"serve --invite --model {tmp_path}/model --blocks 0..1 --listen 127.0.0.1:0"

    def identities(hers, his):
        with (
            running(hers, tmp_path / "ada", found, "serving") as ada,
            running(his, tmp_path / "ben", f"serve {ada['invitation']['invitation']} --blocks 1..2", "complete") as ben,
        ):
            return ada["listening"]["peer"], ben["listening"]["peer"]

    first = identities([], [])
    assert identities([], read_only) == first
    assert identities(read_only, read_only) == first
