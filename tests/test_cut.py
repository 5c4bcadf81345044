"""A region is really cut off: the kernel drops its packets, on a path of 200 ms that carries activations of full size."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness import ENVIRONMENT, RELAY
from internet import why_not
from world import LONGEST_PAUSE

HERE = Path(__file__).parent
# Long enough for every connection and some dials to time out, and for sessions to have starved.
CUT_S, HEAL_S = 15, 35


def test_a_region_s_sessions_resume_in_time_when_its_cut_heals(tmp_path):
    if reason := why_not():
        pytest.skip(f"a real cut needs network namespaces, iproute2 and nftables: {reason}")
    command = [sys.executable, "-B", HERE.parent / "scripts" / "cut-region.py", RELAY, HERE / "region-cut.toml", "--out", tmp_path]
    options = [f"--cut=asia={CUT_S}..{HEAL_S}", "--settle-s=10", "--delay-ms=100", "--real-links"]
    run = subprocess.run([*command, *options], env=ENVIRONMENT, capture_output=True, text=True, timeout=300)
    assert run.stdout, run.stderr
    # Notices and newcomers at a heal depend on the luck of a real run, and have tests in the simulator.
    assert not re.search(r"promise [123] ", run.stderr), run.stderr

    history = map(json.loads, (tmp_path / "merged" / "history.jsonl").read_text().splitlines())
    sessions = [line for line in history if line["type"] == "session" and line["ended_ms"] > HEAL_S * 1000]
    times = [[ms / 1000 for _, _, ms in session["tokens"]] for session in sessions]
    held_up = [at for at in times if at and at[0] < CUT_S and not any(HEAL_S - 5 < s < HEAL_S for s in at)]
    assert held_up, "the cut held up no session"
    assert all(any(HEAL_S <= s < HEAL_S + LONGEST_PAUSE for s in at) for at in held_up)
    assert json.loads(run.stdout)["heal_max"] < LONGEST_PAUSE * 1000
    assert all(notice.get("reason") != "no_holder" for session in sessions for notice in session["notices"])


def fill_link(tmp_path, scenario, region, packets_per_s):
    """Cuts off for 3 s a region whose link carries so much. Returns the percentage of its segments that it has sent again."""
    if reason := why_not():
        pytest.skip(f"a real cut needs network namespaces, iproute2 and nftables: {reason}")
    command = [sys.executable, "-B", HERE.parent / "scripts" / "cut-region.py", RELAY, HERE / scenario, "--out", tmp_path]
    options = [f"--cut={region}=15..18", "--settle-s=10", f"--packets-per-s={packets_per_s}", "--", "--hashed"]
    run = subprocess.run([*command, *options], env=ENVIRONMENT, capture_output=True, text=True, timeout=300)
    assert run.stdout, run.stderr
    assert not re.search(r"promise [12] ", run.stderr), run.stderr
    return float(re.findall(rf"{region} retransmitted ([\d.]+)%", run.stderr)[0])


def test_clients_do_not_keep_their_own_link_full(tmp_path):
    # The link carries what they need when calm. They send about 20% again, and 75% without congestion control.
    assert fill_link(tmp_path, "clients-full-link.toml", "asia", 1600) < 45

    history = map(json.loads, (tmp_path / "merged" / "history.jsonl").read_text().splitlines())
    # The last of them resumes at about 35 s, and the run ends at 60.
    lasting = [it for it in history if it["type"] == "session" and it["tokens"] and it["ended_ms"] > 55_000]
    assert len(lasting) >= 40
    assert all(session["tokens"][-1][2] > 40_000 for session in lasting)


class StillFull(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=StillFull, reason="journal/bugs/net-peers-keep-their-link-full.md")
def test_peers_do_not_keep_their_own_link_full(tmp_path):
    # The link carries nearly twice what they need when calm, and they send 46% again.
    if (percent := fill_link(tmp_path, "peers-full-link.toml", "sick", 1000)) > 25:
        raise StillFull(percent)
