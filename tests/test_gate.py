"""The rules of scripts/gate, on made-up results and in made-up repositories. Nothing here simulates."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from gating import ancestry, plan, records, rules
from gating.plan import MAIN_JOBS, Job, Scenario
from gating.records import Breaker, Records
from gating.rules import Result
from gating.schedule import Schedule

ROOT = Path(__file__).resolve().parent.parent
BEST = {"lanternfish_pace_p99": 300, "smoke_pause_p99": 1000}
RECORDED = Records({"herd": Breaker(20, "replays queue")}, BEST)


def run(name, seed=1, false_routes=0, **kinds):
    return Result(Job(name, "real", seed), {"violations_by_kind": kinds, "false_routes": false_routes})


def main_job(*paces):
    return [Result(job, {"pace_p99": pace}) for job, pace in zip(MAIN_JOBS, paces)]


def judged(*results, further=lambda jobs, is_enough: pytest.fail("no further seeds are needed")):
    verdict = rules.Verdict()
    rules.judge(results, RECORDED, further, verdict)
    return verdict


@pytest.mark.parametrize("kind", ["wrong_token", "out_of_order", "failed"])
@pytest.mark.parametrize("name", ["herd", "lan"])
def test_a_wrong_missing_or_repeated_token_always_fails(name, kind):
    assert judged(run(name, **{kind: 1})).failures


def test_a_job_without_scores_fails():
    assert judged(Result(Job("herd", "real", 1), {}, error="it panicked")).failures


@pytest.mark.parametrize("scores", [{"violations": 3}, {"violations": 3, "violations_by_kind": {"long_wait": 1}}], ids=str)
def test_a_broken_promise_of_no_kind_fails_since_it_could_be_a_wrong_token(scores):
    assert judged(Result(Job("herd", "real", 1), scores)).failures


def test_a_listed_scenario_fails_at_over_its_count_plus_five_and_false_routes_count():
    assert not judged(run("herd", long_wait=15, silent_wait=10)).failures
    assert judged(run("herd", long_wait=15, silent_wait=10, false_routes=1)).failures


def judged_by_kind(result, **kinds):
    verdict = rules.Verdict()
    rules.judge([result], Records({"herd": Breaker(20, "replays queue", kinds)}, BEST), None, verdict)
    return verdict


def test_a_listed_scenario_may_not_break_other_promises_in_place_of_its_own():
    own = judged_by_kind(run("herd", long_wait=20), long_wait=20)
    assert not own.failures and not own.warnings
    by_chance = judged_by_kind(run("herd", long_wait=22, uncovered=2, false_routes=1), long_wait=20)
    assert not by_chance.failures and "2 long_wait, 2 uncovered, 1 false_route over" in by_chance.warnings[0]
    assert judged_by_kind(run("herd", uncovered=6), long_wait=20).failures
    assert judged_by_kind(run("herd", long_wait=23, uncovered=3), long_wait=20).failures


def refusing(name, share, seed=1):
    return Result(Job(name, "real", seed), {"violations_by_kind": {"refusals": 1}, "refused_share": share})


@pytest.mark.parametrize(
    ("result", "warning"),
    [
        (run("herd", long_wait=15, overtaken=5), None),
        (run("herd", long_wait=16), "1 long_wait over its record"),
        (run("herd", long_wait=15, overtaken=6), "1 over its recorded 20"),
        (refusing("herd", 0.08), None),
        (refusing("herd", 0.081), "8.10%, over its recorded 8.00%"),
    ],
    ids=str,
)
def test_nothing_rises_above_its_record_in_silence(result, warning):
    herd = Breaker(20, "why", {"long_wait": 15, "overtaken": 15, "refusals": 1}, refused_share=0.08)
    rules.judge([result], Records({"herd": herd}, BEST), None, verdict := rules.Verdict())
    assert not verdict.failures
    assert [warning in line for line in verdict.warnings] == ([True] if warning else [])


def test_a_run_that_breaks_refused_max_is_held_to_its_share():
    def fails(result, **breakers):
        verdict = rules.Verdict()
        rules.judge([result], Records(breakers, BEST), lambda jobs, is_enough: [], verdict)
        return bool(verdict.failures)

    herd = Breaker(1, "why", {"refusals": 1}, refused_share=0.08)
    assert [fails(refusing("herd", share), herd=herd) for share in (0.119, 0.121)] == [False, True]
    assert [fails(refusing("lan", share)) for share in (0.02, 0.021)] == [False, True]
    assert not fails(Result(Job("lan", "real", 1), {"refused_share": 0.5})), "its own promise allows that"


def test_the_list_holds_every_scenario_by_kind():
    assert [name for name, breaker in records.read(ROOT).breakers.items() if breaker.kinds is None] == []


@pytest.mark.parametrize(
    "result",
    [
        run("flapping", overtaken=26),
        run("flapping", long_wait=6),
        run("region-cut-shared-cores", long_wait=26),
        run("lanternfish", 3, long_wait=12),
        run("lanternfish", 3, long_wait=6, uncovered=6),
        refusing("lanternfish", 0.03, seed=3),
        refusing("overload", 0.9),
    ],
    ids=str,
)
def test_the_recorded_list_lets_no_collapse_through(result):
    verdict = rules.Verdict()
    rules.judge([result], records.read(ROOT), None, verdict)
    assert verdict.failures


def test_each_kind_and_the_share_fall_on_five_seeds_and_never_rise():
    herd = Breaker(20, "why", {"long_wait": 20, "overtaken": 1, "silent_wait": 3, "refusals": 1}, refused_share=0.05)
    results = [run("herd", 1, long_wait=7), run("herd", 2, overtaken=4, uncovered=1), refusing("herd", 0.0104, 3), run("herd", 4), run("herd", 5)]
    lowered = rules.tightened(Records({"herd": herd}, BEST), results).breakers["herd"]
    assert lowered == Breaker(7, "why", {"long_wait": 7, "overtaken": 1, "refusals": 1}, refused_share=0.011)


def test_a_long_wait_is_not_hidden_by_calling_it_capacity_when_nothing_was_short():
    waits = lambda unfounded: Result(Job("holes", "real", 1), {"excused_waits": 300, "unfounded_waits": unfounded})
    assert not judged(waits(0)).failures
    assert "6 unfounded_wait" in judged(waits(6)).failures[0]


def test_one_bad_seed_is_not_hidden_by_good_ones():
    assert judged(*(run("herd", seed) for seed in range(1, 5)), run("herd", 5, long_wait=1009)).failures


def test_an_unlisted_scenario_that_breaks_over_five_fails_at_once():
    assert judged(run("lan", long_wait=6)).failures


@pytest.mark.parametrize("bad_seed, fails", [(None, False), (101, True), (110, True)])
def test_ten_further_seeds_decide_about_an_unlisted_scenario_that_breaks_a_few(bad_seed, fails):
    asked = []

    def further(jobs, is_enough):
        asked.extend(jobs)
        return [run(job.scenario, job.seed, false_routes=int(job.seed == bad_seed)) for job in jobs]

    verdict = judged(run("lan", 3, long_wait=5), run("cpus"), further=further)
    assert asked == [Job("lan", "real", seed) for seed in range(101, 111)]
    assert (bool(verdict.failures), bool(verdict.warnings)) == (fails, not fails)
    assert "relay lab run scenarios/lan.toml --simulate --set seed=3" in (verdict.failures + verdict.warnings)[0]


def test_a_doubt_that_further_seeds_may_not_settle_fails():
    assert judged(run("lan", long_wait=1), further=None).failures


def test_the_main_jobs_mean_pace_may_be_five_percent_worse_than_the_best():
    assert not judged(*main_job(300, 300, 330, 330)).failures
    assert judged(*main_job(300, 300, 330, 331)).failures
    assert judged(*main_job(1, 1, 1, "inf")).failures
    partial = judged(*main_job(999, 999))
    assert not partial.failures and "pace" in partial.unchecked[0]


def test_pauses_may_not_double_even_if_they_break_no_promise():
    smoke = lambda pause: [Result(job, {"pause_p99": pause}) for job in Scenario("smoke", 1, 1).jobs()]
    assert not judged(*smoke(2000)).failures
    assert judged(*smoke(2001)).failures


def test_a_count_falls_on_five_seeds_and_never_rises():
    def worst(*counts):
        results = [run("herd", seed, long_wait=count) for seed, count in enumerate(counts, 1)]
        return rules.tightened(RECORDED, results).breakers["herd"].worst

    assert [worst(1, 7, 0, 0), worst(1, 7, 0, 0, 2), worst(1, 30, 0, 0, 2)] == [20, 7, 20]


def test_a_scenario_leaves_the_list_once_it_is_clean_on_five_seeds():
    clean = [run("herd", seed) for seed in range(1, 6)]
    assert rules.tightened(RECORDED, clean[:4]).breakers == RECORDED.breakers
    assert rules.tightened(RECORDED, [*clean, run("herd", 6, long_wait=1)]).breakers["herd"].worst == 1
    assert rules.tightened(RECORDED, clean).breakers == {}
    assert "scripts/gate herd herd:real:1-5 --record" in judged(*clean).gains[0]


def test_the_best_pace_only_falls():
    paces = [rules.tightened(RECORDED, main_job(*paces)).best["lanternfish_pace_p99"] for paces in ([290] * 4, [310] * 4, [1])]
    assert paces == [290, 300, 300]


def test_the_plan_has_the_main_job_four_times_the_cheap_on_five_seeds_and_the_rest_once():
    scenarios = plan.read_scenarios(ROOT)
    jobs = plan.select(scenarios, ["*"])
    of = lambda name: [f"{job.variant}:{job.seed}" for job in jobs if job.scenario == name]
    assert of("lanternfish") == ["ideal:1", "no-gossip:1", "real:1", "real:2"]
    assert of("smoke") == [f"{variant}:{seed}" for variant in ("ideal", "real") for seed in range(1, 6)]
    assert of("herd") == ["real:1"]
    assert {name for name in scenarios if not of(name)} == {"soak", "lanternfish-10x", "region-cut-sharded"}
    assert sum(scenarios[job.scenario].cpu_s for job in jobs) <= 15 * 60 * 32, "it must fit in 20 minutes on 32 cores"


def test_patterns_name_scenarios_variants_and_seeds():
    scenarios = {"herd": Scenario("herd", 900, 1), "lossy": Scenario("lossy", 90, 1, needs_real_transport=True)}
    named = lambda pattern, seeds=None: [str(job) for job in plan.select(scenarios, [pattern], seeds)]
    assert named("herd:real:2-3,7") == named("herd", [2, 3, 7]) == ["herd:real:2", "herd:real:3", "herd:real:7"]
    assert named("*:ideal") == ["herd:ideal:1"]
    for wrong in ["heard", "herd:reel", "lossy:ideal", "herd:real:5-1"]:
        with pytest.raises(ValueError):
            named(wrong)


def schedule(cores, memory_mb):
    scenarios = {"large": Scenario("large", 1200, 3000), "small": Scenario("small", 50, 100)}
    return Schedule([Job(name, "real", seed) for name in scenarios for seed in range(3)], scenarios, cores, memory_mb)


def started(schedule):
    return [(job.scenario, threads) for job, threads in iter(schedule.start, None)]


def test_the_longest_jobs_start_first_on_more_threads_and_within_the_cores():
    eight = schedule(8, 100_000)
    assert started(eight) == [("large", 6)] * 2
    eight.end(Job("large", "real", 0))
    assert started(eight) == [("large", 6), ("small", 1)]
    assert started(schedule(16, 100_000)) == [("large", 8)] * 3 + [("small", 1)] * 2


def test_cheap_jobs_pass_all_but_the_longest():
    costs = {"longest": 6000, "long": 1500, "middling": 200, "cheap": 50, "cheapest": 1}
    scenarios = {name: Scenario(name, cpu_s, 100) for name, cpu_s in costs.items()}
    order = started(Schedule([Job(name, "real", 1) for name in costs], scenarios, 32, 100_000))
    assert [name for name, _ in order] == ["longest", "cheapest", "cheap", "long", "middling"]


def test_shorter_jobs_give_way_to_the_longest():
    sixteen = schedule(16, 100_000)
    assert [sixteen.niceness(job) for job, _ in iter(sixteen.start, None)] == [0, 0, 0, 7, 7]


def test_jobs_stay_within_memory_but_one_that_is_too_large_runs_alone():
    assert started(schedule(32, 5_000)) == [("large", 8)] + [("small", 1)] * 3
    assert started(schedule(32, 1_000)) == [("large", 8)]


class Repository:
    """Three scenarios, of which `herd` is a known breaker, and one commit."""

    def __init__(self, root):
        self.root = root
        (root / records.FOLDER).mkdir(parents=True)
        for name in ["herd", "lan", "smoke"]:
            shutil.copy(ROOT / f"scenarios/{name}.toml", self.scenario(name))
        for path in (records.BREAKERS, records.BEST):
            (root / path).write_text("# A comment.\n")
        self.git("init")
        self.record(herd=20).commit()

    def scenario(self, name):
        return self.root / f"scenarios/{name}.toml"

    def record(self, pace=300, **counts):
        breakers = {name: Breaker(worst, "why") for name, worst in counts.items()}
        records.write(self.root, Records(breakers, {**BEST, "lanternfish_pace_p99": pace}))
        return self

    def git(self, *arguments):
        identity = ["-c", "user.name=A", "-c", "user.email=a@example.org", "-c", "commit.gpgsign=false"]
        subprocess.run(["git", *identity, *arguments], cwd=self.root, check=True, capture_output=True)

    def commit(self):
        self.git("add", "--all")
        self.git("commit", "--allow-empty", "--message", "A change")
        return self

    def verdict(self):
        verdict = rules.Verdict()
        ancestry.judge(self.root, verdict)
        return verdict

    def passes(self):
        """It makes no difference whether the change has been committed, or how long ago."""
        answers = {not self.verdict().failures, not self.commit().verdict().failures, not self.commit().verdict().failures}
        assert len(answers) == 1
        return answers.pop()


@pytest.fixture
def repository(tmp_path):
    return Repository(tmp_path)


def test_a_recorded_count_or_pace_may_only_fall(repository):
    assert repository.record(herd=10, pace=290).passes()
    assert not repository.record(herd=11, pace=290).passes()
    assert not repository.record(herd=10, pace=291).passes()
    assert repository.record(herd=10, pace=290).passes(), "what was taken back is forgiven"


PACE, ENTRY = "lanternfish_pace_p99", "journal/bugs/a-bug.md"


def fix(repository, cost="The pace went from 300 to 320.5 ms.", code="crates/protocol/src/lib.rs"):
    """Commits a fix with its journal entry, and returns the commit."""
    for path, text in {ENTRY: f"# A bug\n\nIt took 999 ms.\n\n**Cost.** {cost}\n", code: cost}.items():
        (repository.root / path).parent.mkdir(parents=True, exist_ok=True)
        (repository.root / path).write_text(text)
    repository.commit()
    return subprocess.check_output(["git", "rev-parse", "--short", "HEAD"], cwd=repository.root, text=True).strip()


def name_rise(repository, commit, score=PACE, to=320.5, journal=ENTRY):
    (repository.root / records.RISES).write_text(f'[[rise]]\nscore = "{score}"\nto = {to}\nfix = "{commit}"\njournal = "{journal}"\n')
    return repository


def test_a_record_of_pace_may_rise_as_far_as_a_named_fix_has_cost_and_only_once(repository):
    name_rise(repository, fix(repository))
    assert repository.record(herd=20, pace=320.5).passes()
    assert not repository.record(herd=20, pace=321).passes()
    assert repository.record(herd=20, pace=300).passes()
    assert not repository.record(herd=20, pace=320.5).passes(), "the fix is older than the gain"


@pytest.mark.parametrize(
    "flaw", [{"commit": "abcdef0"}, {"commit": "HEAD"}, {"journal": "journal/bugs/other.md"}, {"to": 999}, {"score": "other"}], ids=str
)
def test_a_rise_must_name_the_fix_and_the_entry_that_gives_its_cost(repository, flaw):
    assert not name_rise(repository, **{"commit": fix(repository), **flaw}).record(herd=20, pace=320.5).passes()


@pytest.mark.parametrize("cost", ["Seed 2540 now fails.", "A pause went up to 2540 ms. The pace is as before.", "The pace on seeds 0 to 2540 is as before."])
def test_a_figure_that_is_no_pace_allows_no_rise(repository, cost):
    assert not name_rise(repository, fix(repository, cost), to=2540).record(herd=20, pace=2540).passes()


@pytest.mark.parametrize("gain", [{"herd": 20, "pace": 290}, {"herd": 10}, {}], ids=str)
def test_a_merge_cannot_drop_what_the_other_branch_has_gained(repository, gain):
    repository.git("switch", "--create", "gains")
    repository.record(**gain).commit().git("switch", "-")
    repository.commit().git("merge", "--strategy=ours", "--no-edit", "gains")
    assert not repository.passes()
    assert repository.record(**gain).passes()


def test_a_commit_that_changes_no_code_is_no_fix(repository):
    assert not name_rise(repository, fix(repository, code="README.md")).record(herd=20, pace=320.5).passes()


def test_no_fix_lets_a_record_of_pauses_refusals_or_broken_promises_rise(repository):
    commit = fix(repository, cost="1001, 21 and 0.5.")

    def passes(score, to, breaker, **best):
        records.write(repository.root, Records({"herd": breaker}, {**BEST, **best}))
        return name_rise(repository, commit, score, to).passes()

    assert passes("herd", 21, Breaker(20, "why", {}))
    assert not passes("smoke_pause_p99", 1001, Breaker(20, "why", {}), smoke_pause_p99=1001)
    assert not passes("herd", 21, Breaker(21, "why", {}))
    assert not passes("herd", 0.5, Breaker(20, "why", {}, refused_share=0.5))


def test_no_kind_and_no_share_may_rise_or_be_dropped(repository):
    def passes(kinds, share=0.01):
        records.write(repository.root, Records({"herd": Breaker(20, "why", kinds, share)}, BEST))
        return repository.passes()

    assert passes({"long_wait": 20, "overtaken": 2})
    assert passes({"long_wait": 10})
    assert not passes({"long_wait": 11})
    assert not passes({"long_wait": 5, "overtaken": 1})
    assert not passes({"long_wait": 5}, share=0.011)
    assert not passes(None)


def test_a_name_may_not_be_added_or_put_back(repository):
    assert not repository.record(herd=20, lan=1).passes()
    assert not repository.record(herd=19, lan=1).passes(), "a later change does not hide it"
    assert repository.record().passes()
    assert not repository.record(herd=1).passes()


def test_deleting_the_list_does_not_start_it_afresh(repository):
    (repository.root / records.BREAKERS).unlink()
    repository.commit()
    (repository.root / records.BREAKERS).touch()
    assert not repository.record(herd=20, lan=1).passes()


def test_a_new_scenario_may_be_listed_as_it_is_added_but_not_later(repository):
    herd = repository.scenario("herd").read_text()
    repository.scenario("gust").write_text(herd.replace("jitter = 0.1", "jitter = 0.2"))
    repository.scenario("storm").write_text(herd.replace("jitter = 0.1", "jitter = 0.3"))
    assert repository.record(herd=20, gust=99).passes()
    assert not repository.record(herd=20, gust=99, storm=1).passes()


@pytest.mark.parametrize("how", ["renamed", "renamed and changed", "copied", "deleted and restored"])
def test_renaming_does_not_make_a_scenario_new(repository, how):
    text = repository.scenario("lan").read_text().replace("seed = 1", "seed = 2 # Another.")
    if how != "copied":
        repository.scenario("lan").unlink()
    if how == "deleted and restored":
        repository.commit()
    repository.scenario("office").write_text(text.replace("warmup_s = 60", "warmup_s = 61") if "changed" in how else text)
    assert not repository.record(herd=20, office=1).passes()


def test_a_listed_scenario_keeps_its_count_when_it_is_renamed(repository):
    repository.scenario("herd").rename(repository.scenario("crowd"))
    assert repository.verdict().failures, "the list names a scenario that is no more"
    assert repository.record(crowd=20).passes()
    assert not repository.record(crowd=21).passes()


def test_a_checkout_without_history_says_what_it_could_not_check(repository):
    shutil.rmtree(repository.root / ".git")
    verdict = repository.record(herd=99).verdict()
    assert not verdict.failures and "no git history" in verdict.unchecked[0]


@pytest.fixture
def gate(repository):
    """Runs scripts/gate in the repository, with a shell script as its binary."""
    root = repository.root
    shutil.copytree(ROOT / "scripts/gating", root / "scripts/gating")
    shutil.copy(ROOT / "scripts/gate", root / "scripts")
    shutil.copy(ROOT / plan.COSTS, root / plan.COSTS)

    def gate(relay, *arguments):
        (root / "relay").write_text(f"#!/bin/sh\n{relay}\n")
        (root / "relay").chmod(0o755)
        command = [sys.executable, "scripts/gate", "--relay", "relay", "--results", "results", *arguments]
        return subprocess.run(command, cwd=root, capture_output=True, text=True)

    return gate


def test_the_gate_stops_at_a_failure_unless_it_is_told_to_keep_going(repository, gate):
    relay = """echo $6 >>ran; echo '{"false_routes":9}'"""
    ran = lambda: len((repository.root / "ran").read_text().split())
    stopped = gate(relay, "lan:real", "--parallel", "1")
    assert (stopped.returncode, ran(), "not checked: 4 jobs" in stopped.stdout) == (1, 1, True)
    assert (gate(relay, "lan:real", "--parallel", "1", "--keep-going").returncode, ran()) == (1, 5)


def test_a_redraw_is_held_to_the_same_rules_but_is_never_recorded(gate):
    relay = """case "$*" in *"--redraw 2") n=2001 ;; *) n=900 ;; esac; echo '{"pause_p99":'$n'}'"""
    assert [gate(relay, "smoke", "--redraw", redraw).returncode for redraw in "012"] == [0, 0, 1]
    assert gate(relay, "smoke", "--redraw", "1", "--record").returncode == 2


def test_the_whole_gate_runs_a_binary_judges_it_and_records_its_gains(repository, gate):
    root = repository.root

    def breaking(seeds):
        return f"""case "$6" in {seeds}) n=1 ;; *) n=0 ;; esac; echo $6 >>ran; echo '{{"false_routes":'$n'}}'; exit $n"""

    once = gate(breaking("seed=2"), "lan:real")
    assert (once.returncode, "WARNING: lan:real:2 broke 1" in once.stdout) == (0, True)
    assert gate(breaking("seed=2"), "lan:real").stdout == once.stdout
    assert len((root / "ran").read_text().split()) == 15, "the second time, every result was reused"
    assert gate(breaking("seed=2|seed=107"), "lan:real").returncode == 1
    assert gate("echo {}; exit 1", "smoke:real:1").returncode == 1, "it says that it broke a promise, but not which"
    assert "panicked" in gate("echo panicked >&2; exit 101", "smoke:real:1").stdout

    assert gate(breaking("none"), "herd:real:1-5", "--record").returncode == 0
    assert (root / records.BREAKERS).read_text() == "# A comment.\n"
