"""Which simulations the gate runs, and what each costs."""

import tomllib
from dataclasses import dataclass, replace

COSTS = "scenarios/recorded/costs.toml"

# What each variant adds to `relay lab run`.
VARIANTS = {
    "real": ["--set", "network.real_transport=true"],
    # Only the real transport loses packets, and takes CPU time.
    "ideal": ["--set", "network.real_transport=false", "--set", "network.loss=0", "--set", "network.clients_per_core=1"],
    "no-gossip": ["--set", "network.real_transport=true", "--strategy", "gossip=false"],
    # Any scenario with the drafter of lanternfish-drafts.toml, held to its own records.
    "drafts": ["--set", "network.real_transport=true", "--set", "drafts.draft_ms=20", "--set", "drafts.prompt_ms=2"],
}

MAIN_JOB = "lanternfish"
# The soak and the two largest take longer than all the rest together. They run only when they are named.
TOO_LARGE = {"soak", "lanternfish-10x", "region-cut-sharded"}
CHEAP_CPU_S = 60
# Those that cost more take nine tenths of the gate's time, and are left to the long lane of scripts/land.
QUICK_CPU_S = 1000
CHEAP_SEEDS = range(1, 6)
FEWEST_CORES_FOR_ALL = 16
# They take about a second a run, and have so few sessions that a median of five runs is largely luck.
SMALL, SMALL_SEEDS = ["smoke", "return"], range(1, 26)


@dataclass(frozen=True, order=True)
class Job:
    """One simulation. It displays as `smoke:real:3`, and its second redraw as `smoke:real:3~2`."""

    scenario: str
    variant: str
    seed: int
    redraw: int = 0

    def __str__(self):
        return f"{self.group}:{self.seed}" + (f"~{self.redraw}" if self.redraw else "")

    @property
    def group(self) -> str:
        return f"{self.scenario}:{self.variant}"

    def arguments(self):
        path = f"scenarios/{self.scenario}.toml"
        redraw = ["--redraw", str(self.redraw)] if self.redraw else []
        return ["lab", "run", path, "--simulate", "--set", f"seed={self.seed}", *VARIANTS[self.variant], *redraw]

    def redrawn(self, redraw: int) -> "Job":
        """The same world, with other random choices by the nodes. Redraw 0 is the seed's own history."""
        return replace(self, redraw=redraw)

    def command(self):
        """What repeats it."""
        return " ".join(["relay", *self.arguments(), "--out", "run"])


MAIN_JOBS = [Job(MAIN_JOB, *run) for run in [("real", 1), ("real", 2), ("ideal", 1), ("no-gossip", 1)]]


@dataclass(frozen=True)
class Scenario:
    """What the gate needs to know of one. The costs are those of one run on one core."""

    name: str
    cpu_s: float
    memory_mb: int
    needs_real_transport: bool = False

    @property
    def is_cheap(self):
        return self.cpu_s <= CHEAP_CPU_S

    def jobs(self, variant=None, seeds=None):
        """Its usual jobs, unless a variant or seeds are given."""
        if self.name == MAIN_JOB:
            usual = [(job.variant, job.seed) for job in MAIN_JOBS]
        elif self.is_cheap:
            variants = ["real"] if self.needs_real_transport else ["real", "ideal"]
            usual = [(each, seed) for each in variants for seed in CHEAP_SEEDS]
        else:
            usual = [("real", 1)]
        if variant == "ideal" and self.needs_real_transport:
            return set()
        if variant:
            usual = [run for run in usual if run[0] == variant] or [(variant, seed) for _, seed in usual]
        return {Job(self.name, each, seed) for each, own in usual for seed in seeds or [own]}

    def full_jobs(self, variant: str | None = None, seeds: list[int] | None = None) -> set[Job]:
        """The same for `--full`, which has every scenario with either transport."""
        usual = SMALL_SEEDS if self.name in SMALL else CHEAP_SEEDS
        return {Job(self.name, each, seed) for each in ("ideal", "real") if variant in (None, each) for seed in seeds or usual}


def read_scenarios(root):
    """Every scenario in the folder, by name. None can be left out by having no cost recorded."""
    costs, scenarios = tomllib.loads((root / COSTS).read_text()), {}
    for path in sorted(root.glob("scenarios/*.toml")):
        if path.stem not in costs:
            raise ValueError(f"{path.stem} needs a line in {COSTS}, whose first lines say how to measure it")
        is_real = tomllib.loads(path.read_text())["network"].get("real_transport", False)
        scenarios[path.stem] = Scenario(path.stem, **costs[path.stem], needs_real_transport=is_real)
    return scenarios


def select(scenarios, patterns, seeds=None, is_full=False):
    """The jobs that patterns of the form SCENARIO[:VARIANT[:SEEDS]] name. `*` stands for the usual ones of a part."""
    jobs = set()
    for pattern in patterns:
        name, variant, own_seeds = _parts(pattern)
        names = scenarios.keys() & {name} if name else scenarios.keys() - (set() if is_full else TOO_LARGE)
        jobs_of = Scenario.full_jobs if is_full else Scenario.jobs
        found = {job for each in names for job in jobs_of(scenarios[each], variant, own_seeds or seeds)}
        if not found:
            raise ValueError(f"`{pattern}` names no job; `scripts/gate --list` names the usual ones")
        jobs |= found
    return sorted(jobs)


def without(jobs: list[Job], patterns: list[str]) -> list[Job]:
    left = set(jobs)
    for pattern in patterns:
        name, variant, seeds = _parts(pattern)
        named = {it for it in jobs if name in (None, it.scenario) and variant in (None, it.variant) and it.seed in (seeds or [it.seed])}
        if not named:
            raise ValueError(f"`--skip {pattern}` names none of the jobs")
        left -= named
    return sorted(left)


def deal(jobs: list[Job], scenarios: dict[str, Scenario], count: int) -> list[list[Job]]:
    """Into parts of about equal cost."""
    parts: list[list[Job]] = [[] for _ in range(count)]
    for job in sorted(jobs, key=lambda job: (-scenarios[job.scenario].cpu_s, job)):
        min(parts, key=lambda part: sum(scenarios[it.scenario].cpu_s for it in part)).append(job)
    return [sorted(part) for part in parts]


def _parts(pattern: str) -> tuple[str | None, str | None, list[int] | None]:
    name, variant, seeds = [None if part == "*" else part for part in f"{pattern}:*:*".split(":")[:3]]
    if variant and variant not in VARIANTS:
        raise ValueError(f"`{pattern}`: the variants are {', '.join(VARIANTS)}")
    return name, variant, parse_seeds(seeds) if seeds else None


def parse_seeds(text):
    """From seeds and ranges of them, ends included, as in `1-5,9`."""
    ranges = [[int(end) for end in part.split("-")] for part in text.split(",")]
    if any(ends[0] > ends[-1] for ends in ranges):
        raise ValueError(f"`{text}` has a range with no seed in it")
    return [seed for ends in ranges for seed in range(ends[0], ends[-1] + 1)]
