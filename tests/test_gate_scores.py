"""The gate's two comparisons of scores: medians against their records (`--full`), and redraws against a base's (`--against`)."""

import shutil
import subprocess
import sys
from math import inf
from pathlib import Path

import pytest
from gating import medians, plan, ranks, rules
from gating.plan import Job, Scenario
from harness import RELAY

ROOT = Path(__file__).resolve().parent.parent
RECORDED = [90, 95, 100, 105, 110]
BETTER, SAME, WORSE = "better", "", "WORSE"


def rows(score, now, recorded):
    def scores(values):
        return {Job("smoke", "ideal", seed): {score: value} for seed, value in enumerate(values, 1)}

    return medians.compare(scores(now), scores(recorded))


def change(score, now, recorded):
    (row,), verdict = rows(score, now, recorded), rules.Verdict()
    medians.judge([row], False, verdict)
    assert bool(verdict.failures) == (row.change == WORSE)
    return row.change


def test_a_median_may_move_by_the_recorded_spread():
    def moved_to(score, median):
        return change(score, [0, 0, median, 999, 999], RECORDED)

    assert [moved_to("pace_p99", it) for it in (79, 80, 120, 121)] == [BETTER, SAME, SAME, WORSE]
    assert [moved_to("tokens_per_s", it) for it in (79, 121)] == [WORSE, BETTER]
    assert [change("pace_p50", [it], [100] * 5) for it in (102, 103)] == [SAME, WORSE]


def test_further_seeds_do_not_widen_the_spread():
    assert [change("pace_p99", [it] * 7, [*RECORDED, 0, 999]) for it in (120, 121)] == [SAME, WORSE]


def test_a_part_is_compared_with_the_same_seeds():
    assert [change("pace_p99", [it], RECORDED) for it in (110, 111)] == [SAME, WORSE]
    assert change("pace_p99", [1], []) == "unrecorded"


@pytest.mark.parametrize("score", ["violations", "false_routes"])
def test_one_broken_promise_fails_where_none_was_recorded(score):
    assert change(score, [0, 0, 0, 0, 1], [0] * 5) == WORSE


def test_an_infinite_score_does_not_widen_the_spread():
    assert change("pace_p99", [200] * 3, [100, 110, inf]) == WORSE
    assert [change("pace_p99", [it], [inf]) for it in (500, inf)] == [BETTER, SAME]


def test_the_recorded_scores_are_written_back_as_they_were_and_all_are_held(tmp_path):
    recorded = medians.read(ROOT / medians.RECORDED)
    medians.write(tmp_path / "scores", recorded)
    assert (tmp_path / "scores").read_text().splitlines() == (ROOT / medians.RECORDED).read_text().splitlines()
    assert {name for scores in recorded.values() for name in scores} == set(medians.HELD)


def test_the_full_plan_has_every_scenario_with_either_transport_and_the_small_on_25_seeds():
    scenarios = plan.read_scenarios(ROOT)
    jobs = plan.select(scenarios, ["*"], is_full=True)
    assert len(jobs) == 10 * len(scenarios) + 2 * 40
    skipped = [len(jobs) - len(plan.without(jobs, [it])) for it in ["smoke", "lossy", "lan:real", "lan:*:2", "lan:ideal:5"]]
    assert skipped == [50, 10, 5, 2, 1]
    with pytest.raises(ValueError, match="names none"):
        plan.without(jobs, ["lantern"])


def test_parts_hold_every_job_once_and_share_the_work():
    scenarios = {"large": Scenario("large", 10, 1), "small": Scenario("small", 1, 1)}
    jobs = plan.select(scenarios, ["*"], is_full=True)
    assert plan.deal(jobs, scenarios, 11) == [*([job] for job in jobs[:10]), jobs[10:]]


@pytest.fixture
def gate(tmp_path):
    for folder in ["scripts", "scenarios"]:
        shutil.copytree(ROOT / folder, tmp_path / folder)

    def gate(flags, relay=RELAY):
        command = [sys.executable, "scripts/gate", "--relay", relay, "--parallel=1", *flags.split()]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    return gate


def test_the_gate_merges_parts_and_fails_on_a_worse_score_or_a_lost_part(gate, tmp_path):
    smoke, jobs = tmp_path / "scenarios/smoke.toml", "smoke:ideal:1-5 --full --recorded scores"
    smoke.write_text(smoke.read_text().replace("measure_s = 36", "measure_s = 2"))
    parts = [gate(f"{jobs} --part 0/2 --results a"), gate(f"{jobs} --part 1/2 --results b")]
    assert [part.stderr.count(" took ") for part in parts] == [3, 2]
    assert gate(f"{jobs} --merge a b --record").returncode == 0
    assert gate(f"{jobs} --merge a").returncode == 1

    same = gate(jobs)
    assert (same.returncode, "no record" in same.stdout) == (0, False), same.stdout + same.stderr
    smoke.write_text(smoke.read_text().replace("step_ms = 1.0", "step_ms = 4.0"))
    slower = gate(jobs)
    assert (slower.returncode, "FAILED: smoke:ideal pace_p50" in slower.stdout) == (1, True)
    assert gate(f"{jobs} --merge a b").returncode == 1, "those are of another scenario"


@pytest.mark.parametrize("name, flag", [("scenarios/smoke.toml", "--results"), (medians.RECORDED, "--results"), ("README.md", "--recorded")])
def test_a_file_of_another_kind_is_left_alone(gate, tmp_path, name, flag):
    shutil.copy(ROOT / name, tmp_path / "mine")
    refused = gate(f"smoke:ideal:1 --full --record {flag} mine")
    assert (refused.returncode, "mine" in refused.stderr) == (2, True)
    assert (tmp_path / "mine").read_bytes() == (ROOT / name).read_bytes()


def binary(path, cases, kind="long_wait"):
    """It breaks `n` promises, as these cases of a shell choose from its arguments."""
    others = "".join(f'"{score}":0,' for score in ranks.SCORES)
    path.write_text(f"""#!/bin/sh\nn=0; case "$*" in {cases} ;; esac\necho '{{{others}"violations_by_kind":{{"{kind}":'$n'}}}}'\n""")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize("fault", ["n=1", "exit 101"])
def test_a_job_with_a_wrong_token_or_without_scores_fails_and_is_not_recorded(gate, tmp_path, fault):
    relay = binary(tmp_path / "relay", f"*seed=2*) {fault}", "wrong_token")
    assert gate("lan:real --full --recorded scores --record --keep-going", relay).returncode == 1
    assert [job.seed for job in medians.read(tmp_path / "scores")] == [1, 3, 4, 5]
    assert gate("lan:real --full --recorded scores", relay).returncode == 1


def test_the_small_scenarios_must_have_records(gate, tmp_path):
    relay = binary(tmp_path / "relay", "*) n=0")
    assert [gate(f"--small --recorded scores {flag}", relay).returncode for flag in ["", "--record", ""]] == [1, 0, 0]


def test_the_rank_test_is_exact_and_one_sided():
    base = list(range(10))
    assert ranks.p_value([10, 11, 12, 13, inf], base) == 1 / 3003
    # Of the 3,003 ways, 1, 1, 2 and 3 have 0, 1, 2 and 3 pairs the other way round.
    assert ranks.p_value([6.5, 11, 12, 13, 14], base) == 7 / 3003
    assert ranks.p_value([-1] * 5, base) == ranks.p_value([0] * 5, [0] * 10) == 1
    assert ranks.p_value([0, 0, 0, 0, 1], [0] * 10) == pytest.approx(1 / 3)


def test_a_failure_is_traced_to_the_change_or_to_its_base_and_is_never_excused(gate, tmp_path):
    def compared(change, base):
        binary(tmp_path / "base", base)
        ran = gate("--cheap --seeds 1 --against base", binary(tmp_path / "change", change))
        assert (ran.returncode, "FAILED: lan:real:1 broke 9" in ran.stdout) == (1, True), ran.stdout + ran.stderr
        assert ran.stderr.count("~") == 15, "only the job that failed is redrawn"
        return ran.stdout

    always = "*lan.toml*=true*) n=9"
    assert "FAILED: lan:real:1 is worse than its base in broken (p = 0.0003)" in compared(always, "*) n=0")
    assert "a bug needs mending: 5 of its 5 redraws fail the gate, and 10 of its base's 10" in compared(always, always)
    assert "than its base" not in compared("*lan.toml*=true) n=9", "*) n=0")
    assert "could not be compared, since its base's" in compared(always, "*) exit 2")


def test_a_named_job_that_passes_fails_if_its_redraws_are_worse_or_have_a_wrong_token(gate, tmp_path):
    binary(tmp_path / "base", "*) n=0")
    changes = [("*) n=0", "long_wait"), ("*redraw*) n=1", "long_wait"), ("*redraw?3) n=1", "long_wait"), ("*redraw?3) n=1", "wrong_token")]
    assert [gate("lan:real:1 --against base", binary(tmp_path / "change", *it)).returncode for it in changes] == [0, 1, 0, 1]
