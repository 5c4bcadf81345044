"""The scores whose mean over some fixed runs is held to the best that it has ever been."""

import statistics
from dataclasses import dataclass

from .plan import CHEAP_SEEDS, MAIN_JOBS, Job


@dataclass(frozen=True)
class Mean:
    score: str
    jobs: list[Job]
    # By which share it may be worse than the best.
    margin: float

    @property
    def is_pace(self):
        """A fix may cost speed, so only such a record may ever rise."""
        return self.score.startswith("pace_")

    @property
    def scenario(self):
        return self.jobs[0].scenario

    @property
    def name(self):
        """Its key among the recorded scores."""
        return f"{self.scenario}_{self.score}"

    def of(self, results):
        """None if a run is missing. Single seeds differ by nearly as much as the margin."""
        values = [float(result.scores[self.score]) for result in results if result.job.redrawn(0) in self.jobs and not result.error]
        return round(statistics.mean(values), 1) if len(values) == len(self.jobs) else None


MEANS = [
    Mean("pace_p99", MAIN_JOBS, margin=0.05),
    # A failover can take several times as long as it should, and still break no promise. `smoke` has each kind of fault once.
    Mean("pause_p99", [Job("smoke", variant, seed) for variant in ("real", "ideal") for seed in CHEAP_SEEDS], margin=1.0),
]
