"""The tables that `scripts/gate --tabulate` writes, from made-up results."""

import subprocess
from pathlib import Path

import pytest
from gating import benchmarks, plan
from gating.benchmarks import BEGIN, END, Lookup
from gating.rules import Result

ROOT = Path(__file__).resolve().parent.parent
SCENARIOS = plan.read_scenarios(ROOT)
SCORES = {"refused_share": 0.0017, "pace_p50": 242.4, "pace_p99": 1484.0, "pause_p99": 5040, "first_token_p99": "inf"}
PAGE = f"""Before.
{BEGIN}
| `lan:real:1` | a **switch** | 99 | stale |
{END}
| `cpus:real:1` | outside the markers | 7 |
{BEGIN}
| `friends:real:1-3` | laptops |
{END}
"""


def runs(**on_seed_2: object) -> Lookup:
    return lambda pattern: [Result(job, SCORES | (on_seed_2 if job.seed == 2 else {})) for job in plan.select(SCENARIOS, [pattern])]


def test_rows_between_the_markers_get_the_range_of_their_runs_and_the_rest_stays() -> None:
    results = runs(pace_p50=300, violations_by_kind={"long_wait": 2}, false_routes=1)
    page = benchmarks.filled_in(PAGE, results, "0123abcd")
    assert [line for line in page.splitlines() if line and not line.startswith(("<!--", "| ---", "| simulated at 0123abcd |"))] == [
        "Before.",
        "| `lan:real:1` | a **switch** | 0 | 0.2 | 242 | 1,484 | 5.0 | inf |",
        "| `cpus:real:1` | outside the markers | 7 |",
        "| `friends:real:1-3` | laptops | 0 to 3 | 0.2 | 242 to 300 | 1,484 | 5.0 | inf |",
    ]
    assert benchmarks.filled_in(page, results, "0123abcd") == page


def test_a_run_with_a_wrong_token_is_not_published_as_one_broken_promise() -> None:
    with pytest.raises(ValueError, match=r"friends:real:2 broke 1 \(1 wrong_token\)"):
        benchmarks.filled_in(PAGE, runs(violations_by_kind={"wrong_token": 1}), "0123abcd")


def test_missing_results_are_named_with_the_command_that_makes_them() -> None:
    def lost(pattern: str) -> list[Result]:
        return [Result(run.job, {}, error="lost") if run.job.seed == 3 else run for run in runs()(pattern)]

    with pytest.raises(ValueError, match="`scripts/gate friends:real:1-3`"):
        benchmarks.filled_in(PAGE, lost, "0123abcd")


@pytest.mark.parametrize("page", ["No table.", PAGE.replace(END, "", 1), PAGE.replace(BEGIN, "", 1)])
def test_a_lost_marker_is_an_error_and_costs_no_text(page: str) -> None:
    with pytest.raises(ValueError, match="needs each table between"):
        benchmarks.filled_in(page, runs(), "0123abcd")


def test_the_tables_name_the_last_commit_that_changed_what_is_simulated(tmp_path: Path) -> None:
    def git(*arguments: str) -> str:
        return subprocess.check_output(
            ["git", "-c", "user.name=test", "-c", "user.email=test@invalid", *arguments], cwd=tmp_path, text=True
        )

    git("init", "--quiet")
    for name, text in [("scenarios/lan.toml", ""), (benchmarks.PAGE, PAGE)]:
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).write_text(text)
        git("add", name)
        git("commit", "--quiet", "--message", name)
    benchmarks.write(tmp_path, runs())
    assert f"| simulated at {git('rev-parse', 'HEAD~')[:8]} |" in (tmp_path / benchmarks.PAGE).read_text()

    (tmp_path / "scenarios/lan.toml").write_text("seed = 2")
    with pytest.raises(ValueError, match="commit the changes"):
        benchmarks.write(tmp_path, runs())


def test_each_row_of_the_real_page_is_of_jobs_that_ci_runs() -> None:
    rows = [row for block in benchmarks.BLOCK.findall((ROOT / benchmarks.PAGE).read_text()) for row in benchmarks.ROW.findall(block)]
    assert rows
    assert set(plan.select(SCENARIOS, [pattern for pattern, _ in rows])) <= set(plan.select(SCENARIOS, ["*"]))
