"""What the gate prints."""

from .means import MEANS
from .rules import MOST_BY_CHANCE, in_words

# A column's score, its title, what its values are divided by, and how many decimals it shows.
COLUMNS = [
    ("refused_share", "refused, %", 0.01, 1),
    ("pace_p99", "pace_p99", 1, 0),
    ("pause_p99", "pause_p99, s", 1000, 1),
    ("heal_max", "heal_max, s", 1000, 1),
    ("near_misses", "near_misses", 1, 0),
    ("near_miss_max", "near_miss_max, s", 1000, 1),
    ("excused_waits", "excused_waits", 1, 0),
    ("unfounded_waits", "unfounded_waits", 1, 0),
]


def of_jobs(jobs, scenarios):
    rows = [[job, scenarios[job.scenario].cpu_s, scenarios[job.scenario].memory_mb] for job in jobs]
    total = f"{len(jobs)} jobs, about {sum(row[1] for row in rows) / 60:.0f} core-minutes"
    return f"{_aligned([['job', 'CPU, s', 'memory, MB'], *rows])}\n{total}"


def of_results(results, breakers):
    rows = [["job", "broken", "may break", *(column[1] for column in COLUMNS), "kinds"]]
    for result in results:
        breaker, scores = breakers.get(result.job.scenario), result.scores
        cells = [f"{float(scores[name]) / unit:.{decimals}f}" if name in scores else "" for name, _, unit, decimals in COLUMNS]
        broken = "no scores" if result.error else result.broken
        rows.append([result.job, broken, _most(breaker) if breaker else 0, *cells, in_words(result.kinds)])
    means = [f"{mean.name}: {now} ms in the mean" for mean in MEANS if (now := mean.of(results)) is not None]
    return "\n".join([_aligned(rows, left=(0, len(rows[0]) - 1)), *means])


def of_comparison(titles: list[str], rows: list[list[str]]) -> str:
    return _aligned([titles, *rows], left=range(len(titles)))


def _most(breaker):
    """What a run may break in all, if it keeps to the recorded kinds."""
    return MOST_BY_CHANCE + (breaker.worst if breaker.kinds is None else min(breaker.worst, sum(breaker.kinds.values())))


def of_verdict(verdict):
    parts = {"not checked": verdict.unchecked, "better": verdict.gains, "WARNING": verdict.warnings, "FAILED": verdict.failures}
    lines = [f"{title}: {line}" for title, part in parts.items() for line in part]
    return "\n".join([*lines, "the gate fails" if verdict.failures else "the gate passes"])


def _aligned(rows, left=(0,)):
    widths = [max(len(str(cell)) for cell in column) for column in zip(*rows)]
    pad = lambda nth, cell: (str.ljust if nth in left else str.rjust)(str(cell), widths[nth])
    return "\n".join("  ".join(pad(nth, cell) for nth, cell in enumerate(row)).rstrip() for row in rows)
