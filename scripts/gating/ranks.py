"""What `--against` holds: redraws of a change against redraws of its base, by a one-sided rank test."""

import itertools
import math
from dataclasses import dataclass

from .medians import summary
from .plan import Job
from .records import Records
from .rules import Result, Verdict, has_failed

# Redraw 0 is left out. It is compared because it failed, so it is no fair sample.
OF_CHANGE, OF_BASE = range(1, 6), range(1, 11)
# More of each is worse. `broken` counts the promises.
SCORES = ["broken", "refused_share", "refused_in_all", "pace_p99", "pause_p99"]
# How often a job may be called worse by chance. Its scores share this equally.
CHANCE = 0.05

TITLES = ["job", "score", "the change", "its base", "p"]


@dataclass(frozen=True)
class Row:
    job: Job
    score: str
    change: list[float]
    base: list[float]

    @property
    def p(self) -> float:
        return p_value(self.change, self.base)

    def cells(self) -> list[str]:
        return [str(self.job), self.score, summary(self.change), summary(self.base), f"{self.p:.4f}"]


def p_value(change: list[float], base: list[float]) -> float:
    """The share of all ways to deal these values in which the change ranks as high: Mann and Whitney's exact test, with ties."""
    values = change + base
    ranks = [sum((value > other) - (value < other) for other in values) for value in values]
    own = sum(ranks[: len(change)])
    return sum(sum(dealt) >= own for dealt in itertools.combinations(ranks, len(change))) / math.comb(len(values), len(change))


def redraws(jobs: list[Job], which: range) -> list[Job]:
    return [job.redrawn(redraw) for job in jobs for redraw in which]


def judge(job: Job, change: list[Result], base: list[Result], recorded: Records, verdict: Verdict) -> list[Row]:
    """Compares the redraws of one job. It only ever adds to the verdict, so it can excuse no failure."""
    change, base = ([it for it in side if it.job.redrawn(0) == job] for side in (change, base))
    if lost := next((result for result in change + base if result.error), None):
        verdict.failures.append(f"{job} could not be compared, since {'the change' if lost in change else 'its base'}'s {lost}")
        return []
    shared = [score for score in SCORES if score == "broken" or all(score in result.scores for result in change + base)]
    rows = [Row(job, score, _values(change, score), _values(base, score)) for score in shared]
    ours, theirs = (sum(has_failed([result], recorded) for result in side) for side in (change, base))
    counts = f"{ours} of its {len(change)} redraws fail the gate, and {theirs} of its base's {len(base)}"
    worst = min(rows, key=lambda row: row.p)
    if worst.p <= CHANCE / len(SCORES):
        verdict.failures.append(f"{job} is worse than its base in {worst.score} (p = {worst.p:.4f}), so bisect the change: {counts}")
    elif worst.p <= CHANCE:
        verdict.warnings.append(f"{job} may be worse than its base in {worst.score} (p = {worst.p:.4f}): {counts}")
    elif ours or theirs:
        verdict.warnings.append(f"{job} was not shown to be worse than its base, but a bug needs mending: {counts}")
    return rows


def _values(results: list[Result], score: str) -> list[float]:
    return [float(result.broken if score == "broken" else result.scores[score]) for result in results]
