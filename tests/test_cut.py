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
