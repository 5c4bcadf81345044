"""What `--full` holds: the median of every score over a scenario's seeds, against the recorded ones."""

import json
import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from . import kept
from .plan import CHEAP_SEEDS, Job
from .rules import Result, Verdict, why_it_is_void

RECORDED = "journal/scores.jsonl"
BREACHES = ["violations", "false_routes"]
PERCENTILES = [f"{name}_{rank}" for name in ["pace", "pause", "first_token", "follow_up"] for rank in ["p50", "p99"]]
HELD = [*BREACHES, "refused_share", "tokens_per_s", *PERCENTILES, "heal_max", "hole_max", "bytes_per_token"]
# Five seeds can agree closely by luck, so a spread counts as at least this share of the recorded median.
LEAST_SPREAD = 0.02

Scores = dict[Job, dict[str, float]]


@dataclass(frozen=True)
class Row:
    """One score of one scenario and variant, by seed."""

    group: str
    score: str
    now: dict[int, float]
    recorded: dict[int, float]

    @property
    def paired(self) -> list[float]:
        """The records of the seeds that were run now, which met the same worlds."""
        return [self.recorded[seed] for seed in self.now if seed in self.recorded]

    @property
    def change(self) -> str:
        if not self.paired:
            return "unrecorded"
        if self.score in BREACHES and any(self.now.values()) and not any(self.recorded.values()):
            return "WORSE"
        # A range grows with the number of seeds, so further ones steady the medians and leave the limit as it is.
        finite = [value for seed, value in self.recorded.items() if seed in CHEAP_SEEDS and math.isfinite(value)] or [0]
        spread = max(max(finite) - min(finite), LEAST_SPREAD * statistics.median_low(finite))
        now, then = statistics.median_low(self.now.values()), statistics.median_low(self.paired)
        loss = 0 if now == then else then - now if self.score == "tokens_per_s" else now - then
        return "WORSE" if loss > spread else "better" if loss < -spread else ""

    def cells(self) -> list[str]:
        recorded = summary(self.recorded.values(), median_of=self.paired) if self.paired else ""
        return [self.group, self.score, summary(self.now.values()), recorded, self.change]


TITLES = ["jobs", "score", "now", "recorded", ""]


def summary(values: Iterable[float], median_of: list[float] | None = None) -> str:
    ranked = sorted(values)
    figures = statistics.median_low(median_of or ranked), ranked[0], ranked[-1]
    median, least, most = (f"{round(value, 3 if value < 1 else 1):.10g}" for value in figures)
    return f"{median} ({least} to {most})"


def scores_of(results: list[Result]) -> Scores:
    sound = (result for result in results if not why_it_is_void(result))
    return {it.job: {name: float(it.scores[name]) for name in HELD if name in it.scores} for it in sound}


def compare(now: Scores, recorded: Scores) -> list[Row]:
    def by_seed(scores: Scores, group: str, name: str) -> dict[int, float]:
        return {job.seed: own[name] for job, own in scores.items() if job.group == group and name in own}

    groups = sorted({job.group for job in now})
    rows = [Row(group, name, by_seed(now, group, name), by_seed(recorded, group, name)) for group in groups for name in HELD]
    return [row for row in rows if row.now]


def judge(rows: list[Row], needs_records: bool, verdict: Verdict) -> None:
    for group, score, now, recorded, change in map(Row.cells, rows):
        if change in ("WORSE", "better"):
            (verdict.failures if change == "WORSE" else verdict.gains).append(f"{group} {score} is {now}, from {recorded}")
    if unrecorded := sorted({row.group for row in rows if not row.paired}):
        (verdict.failures if needs_records else verdict.unchecked).append(f"some scores of {', '.join(unrecorded)} have no record")


def read(path: Path) -> Scores:
    recorded = {}
    try:
        for line in map(json.loads, path.read_text().splitlines() if path.exists() else []):
            job = Job(line["scenario"], "real" if line["real_transport"] else "ideal", line["seed"])
            recorded[job] = {name: float(value) for name, value in line.get("scores", {}).items()}
    except (ValueError, KeyError, TypeError):
        raise ValueError(f"{path} is not a file of recorded scores") from None
    return recorded


def write(path: Path, recorded: Scores) -> None:
    lines = []
    for job, scores in sorted(recorded.items()):
        figures = {name: round(value, 3) if math.isfinite(value) else "inf" for name, value in sorted(scores.items())}
        line = {"scenario": job.scenario, "real_transport": job.variant == "real", "seed": job.seed, "scores": figures}
        lines.append(json.dumps(line, separators=(",", ":")) + "\n")
    kept.replace(path, "".join(lines))
