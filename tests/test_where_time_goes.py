"""What a simulated run says of its own time, and scripts/where-time-goes.py's tables of that."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from harness import ENVIRONMENT, RELAY

ROOT = Path(__file__).resolve().parent.parent
COSTS = "step_ms = 2, position_ms = 0, cache_positions = 4096, load_s = 0, up_mbit = 100, down_mbit = 100"
# One peer holds all blocks for one session after another, so its work follows from the tokens alone.
LONE_PEER = [
    "model.blocks=8",
    f"peers=[{{ class = 'lone', count = 1, pin = [0, 8], regions = [1, 0], {COSTS} }}]",
    "clients.0.regions=[1, 0]",
    "load.open_sessions=1",
    "events=[]",
]


def simulate(folder, settings):
    command = [RELAY, "lab", "run", ROOT / "scenarios/smoke.toml", "--simulate", "--out", folder, *(f"--set={it}" for it in settings)]
    return json.loads(subprocess.run(command, env=ENVIRONMENT, capture_output=True, check=False).stdout.splitlines()[-1])


def tables(folder):
    printed = subprocess.run([sys.executable, ROOT / "scripts/where-time-goes.py", folder], capture_output=True, text=True, check=True)
    rows = {}
    for name, *cells in (line.strip("| ").split(" | ") for line in printed.stdout.splitlines() if line):
        rows.setdefault(name, cells)
    return rows


def test_its_phases_agree_with_the_run_s_own_scores(tmp_path):
    scores, rows = simulate(tmp_path, []), tables(tmp_path)
    for name, score in [("to the first token", "first_token"), ("the longest pause", "pause"), ("pace", "pace")]:
        half, _, most, _ = map(float, rows[name])
        assert [half, most] == pytest.approx([scores[f"{score}_p50"], scores[f"{score}_p99"]], abs=1)


def test_a_peer_computes_and_sends_for_as_long_as_its_tokens_cost(tmp_path):
    per_s, rows = simulate(tmp_path, LONE_PEER)["tokens_per_s"], tables(tmp_path)
    assert float(rows["lone, computing"][0]) == pytest.approx(100 * per_s * 8 * 2e-3, rel=0.15)
    assert float(rows["lone, sending"][0]) == pytest.approx(100 * per_s * 16384 * 8 / 100e6, rel=0.15)


def test_a_scenario_can_ask_for_a_public_swarm_s_default(tmp_path):
    strict = [*LONE_PEER, "expect.verified=true"]
    assert simulate(tmp_path / "strict", strict)["refused_share"] == 1
    scores = simulate(tmp_path / "default", [*strict, "expect.where_possible=true"])
    assert (scores["refused_share"], scores["violations"]) == (0, 0)
    assert '"unverified":[[[0,8]' in (tmp_path / "default/history.jsonl").read_text()
