"""What fails the gate, and how far a set of runs lets its records be tightened."""

import dataclasses
import math
from dataclasses import dataclass, field

from .means import MEANS
from .plan import Job
from .records import Breaker, Records

# A wrong, repeated or missing token, which no list excuses. A session that fails is missing the rest of its tokens.
FATAL_KINDS = ["wrong_token", "out_of_order", "failed"]
# A run that breaks more than this, beyond its record in all or beyond those of the kinds, is no accident.
MOST_BY_CHANCE = 5
# A broken `refused_max` counts as one promise, however many were refused. So the share is held too: to this many times the
# recorded one, and this much more, which is two or three sessions of a small run.
REFUSED_TIMES, REFUSED_MORE = 1.25, 0.02
FURTHER_SEEDS = range(101, 111)
SEEDS_TO_RECORD = range(1, 6)


@dataclass(frozen=True)
class Result:
    """A run's last line, or why it has none."""

    job: Job
    scores: dict
    error: str = ""

    @property
    def kinds(self):
        """How many promises it broke in each way. False routes count, and long waits that a false `capacity` excused."""
        apart = {"false_route": self.scores.get("false_routes", 0), "unfounded_wait": self.scores.get("unfounded_waits", 0)}
        kinds = {**self.scores.get("violations_by_kind", {}), **apart}
        return {kind: count for kind, count in kinds.items() if count}

    @property
    def broken(self):
        return sum(self.kinds.values())

    @property
    def refused_share(self):
        """The share that it refused, if that broke `refused_max`."""
        return self.scores["refused_share"] if "refusals" in self.kinds else 0

    @property
    def is_clean(self):
        return not self.error and not self.broken

    def __str__(self):
        if self.error:
            return f"{self.job} gave no scores ({self.error})"
        return f"{self.job} broke {self.broken} ({in_words(self.kinds)})"


def in_words(kinds):
    return ", ".join(f"{count} {kind}" for kind, count in kinds.items())


@dataclass
class Verdict:
    failures: list[str] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)
    unchecked: list[str] = field(default_factory=list)
    gains: list[str] = field(default_factory=list)


def judge(results, recorded, run_further, verdict):
    """Adds what the runs show to `verdict`. `run_further` is as `Runner.run`, or None if no more may be run."""
    in_doubt = {}
    for result in results:
        breaker = recorded.breakers.get(result.job.scenario)
        if why := _why_it_fails(result, breaker):
            verdict.failures.append(f"{result}, {why}\n  {result.job.command()}")
        elif breaker and (rise := _rise(result, breaker)):
            verdict.warnings.append(f"{result}, {rise}\n  {result.job.command()}")
        elif breaker and result.refused_share > breaker.refused_share:
            shares = f"{result.refused_share:.2%}, over its recorded {breaker.refused_share:.2%}"
            verdict.warnings.append(f"{result}, and refused {shares}\n  {result.job.command()}")
        elif result.broken and not breaker:
            in_doubt.setdefault((result.job.scenario, result.job.variant), []).append(result)
    _judge_means(results, recorded.best, verdict)
    for doubtful in in_doubt.values():
        # Further seeds are dear, and cannot save a gate that has failed.
        _settle_doubt(doubtful, results, None if verdict.failures else run_further, verdict)
    verdict.gains += _gains(recorded, results)


def has_failed(results: list[Result], recorded: Records) -> bool:
    """Whether these runs fail the gate, whatever others will show."""
    verdict = Verdict()
    _judge_means(results, recorded.best, verdict)
    return bool(verdict.failures) or any(_why_it_fails(result, recorded.breakers.get(result.job.scenario)) for result in results)


def why_it_is_void(result: Result) -> str | None:
    """What fails a run whatever was recorded."""
    if result.error:
        return "and so has shown nothing"
    if result.scores.get("violations", 0) > sum(result.scores.get("violations_by_kind", {}).values()):
        return f"but counts {result.scores['violations']} `violations`, and one of no kind could be a wrong token"
    if any(kind in result.kinds for kind in FATAL_KINDS):
        return "and a wrong, missing or repeated token is never excused"
    return None


def judge_void(results: list[Result], verdict: Verdict) -> None:
    verdict.failures += [f"{it}, {why}\n  {it.job.command()}" for it in results if (why := why_it_is_void(it))]


def _rise(result: Result, breaker: Breaker, allowed: int = 0) -> str | None:
    """How a run has broken more than its record, by kind or in all, if it is more than `allowed` more."""
    if sum((excess := breaker.excess(result.kinds)).values()) > allowed:
        return f"which is {in_words(excess)} over its record"
    if result.broken > breaker.worst + allowed:
        return f"which is {result.broken - breaker.worst} over its recorded {breaker.worst}"
    return None


def _why_it_fails(result, breaker):
    if why := why_it_is_void(result):
        return why
    if breaker and (rise := _rise(result, breaker, MOST_BY_CHANCE)):
        return f"{rise}, and only {MOST_BY_CHANCE} can be chance"
    most_refused = REFUSED_TIMES * (breaker.refused_share if breaker else 0) + REFUSED_MORE
    if result.refused_share > most_refused:
        return f"and refused {result.refused_share:.1%}, which is over its `refused_max` and over {most_refused:.1%}"
    if not breaker and result.broken > MOST_BY_CHANCE:
        return f"over {MOST_BY_CHANCE}, and is not a known breaker"
    return None


def _settle_doubt(doubtful, results, run_further, verdict):
    """For runs of one unlisted scenario and variant that broke a few promises."""
    story = "; ".join(map(str, doubtful))
    commands = "".join(f"\n  {result.job.command()}" for result in doubtful)
    if not run_further:
        verdict.failures.append(f"{story}, is not a known breaker, and no further seeds were run{commands}")
        return
    jobs = [dataclasses.replace(doubtful[0].job, seed=seed) for seed in FURTHER_SEEDS]
    known = [result for result in results if result.job in jobs]
    rest = [job for job in jobs if all(job != result.job for result in known)]
    further = known + run_further(rest, lambda so_far: not all(result.is_clean for result in so_far))
    if again := next((result for result in further if not result.is_clean), None):
        verdict.failures.append(f"{story}, and of ten further seeds {again}{commands}\n  {again.job.command()}")
    else:
        verdict.warnings.append(f"{story}. Ten further seeds broke none, but this is a bug, to be traced and mended{commands}")


def _judge_means(results, best, verdict):
    for mean in MEANS:
        now = mean.of(results)
        if now is None:
            verdict.unchecked.append(f"{mean.name}, which needs all of `scripts/gate {mean.scenario}`")
        elif now > (1 + mean.margin) * best[mean.name]:
            verdict.failures.append(f"{mean.name} is {now} ms, over {mean.margin:.0%} worse than the best recorded, {best[mean.name]}")


def tightened(recorded, results):
    """The records, with every gain that these runs prove."""
    breakers = {}
    for name, breaker in recorded.breakers.items():
        runs = [result for result in results if result.job.scenario == name and not result.error]
        seeds = {result.job.seed for result in runs if result.job.variant == "real"}
        if not seeds >= set(SEEDS_TO_RECORD):
            breakers[name] = breaker
        elif any(result.broken for result in runs):
            breakers[name] = _lowered(breaker, runs)
    reached = {mean.name: now for mean in MEANS if (now := mean.of(results)) is not None}
    return Records(breakers, {name: min(best, reached.get(name, best)) for name, best in recorded.best.items()})


def _lowered(breaker, runs):
    """Each figure falls to the worst of these runs."""
    kinds = {kind: max(result.kinds.get(kind, 0) for result in runs) for result in runs for kind in result.kinds}
    if breaker.kinds is not None:
        kinds = {kind: min(count, breaker.kinds[kind]) for kind, count in kinds.items() if breaker.kinds.get(kind)}
    worst, share = max(result.broken for result in runs), max(result.refused_share for result in runs)
    return Breaker(min(breaker.worst, worst), breaker.reason, kinds, min(breaker.refused_share, math.ceil(share * 1000) / 1000))


def _gains(recorded, results):
    """What could be tightened, and with which command."""
    for name, breaker in recorded.breakers.items():
        counts = [result.broken for result in results if result.job.scenario == name and not result.error]
        if counts and not any(counts):
            yield f"{name} was clean. To take it off the list: scripts/gate {name} {name}:real:1-5 --record"
        elif counts and 2 * max(counts) <= breaker.worst:
            yield f"{name} broke at most {max(counts)}, of a recorded {breaker.worst}. To lower that: scripts/gate {name} {name}:real:1-5 --record"
    for mean in MEANS:
        if (now := mean.of(results)) is not None and now < recorded.best[mean.name]:
            yield f"{mean.name} is {now} ms, from {recorded.best[mean.name]}. To keep that: scripts/gate {mean.scenario} --record"
