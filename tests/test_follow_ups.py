"""A conversation that loses its peer between two turns goes on from its copies, as one in mid-answer does."""

import json
from pathlib import Path

import pytest
from harness import run

WORLD = Path(__file__).with_name("cold-follow-ups.toml")
LOSS_MS, LONGEST_THOUGHT_MS = 42_000, 3_000


class StartsLate(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=StartsLate, reason="journal/bugs/admission-a-loss-between-two-turns.md")
def test_a_follow_up_whose_peer_was_lost_starts_within_ten_seconds(tmp_path):
    for seed in range(1, 9):
        out = tmp_path / str(seed)
        # This fails outright if an answer under way breaks a promise.
        run("lab", "run", WORLD, "--simulate", "--set", f"seed={seed}", "--out", out)
        lines = map(json.loads, (out / "history.jsonl").read_text().splitlines())
        follow_ups = [it for it in lines if it.get("turn") and 0 <= it["asked_ms"] - LOSS_MS <= LONGEST_THOUGHT_MS]
        longest = max((it["tokens"][0][2] if it["tokens"] else it["ended_ms"]) - it["asked_ms"] for it in follow_ups)
        if longest > 10_000:
            raise StartsLate(f"{longest} ms on seed {seed}")
