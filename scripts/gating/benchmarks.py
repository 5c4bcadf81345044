"""Fills in the simulated tables of docs/BENCHMARKS.md.

The page chooses the rows. Between the two markers, each names its jobs in the first cell and describes them in the second.
"""

import re
from collections.abc import Callable
from pathlib import Path

from . import kept, rules, sources
from .rules import Result

PAGE = "docs/BENCHMARKS.md"
BEGIN, END = "<!-- scripts/gate --tabulate -->", "<!-- end -->"
BLOCK = re.compile(f"(?<={BEGIN}).*?(?={END})", re.DOTALL)
ROW = re.compile(r"^\| `([\w:,-]+)` \|([^|]*)\|", re.MULTILINE)
# A column's score, its title, what its values are divided by, and how many decimals it shows.
COLUMNS = [
    ("refused_share", "refused, %", 0.01, 1),
    ("pace_p50", "pace p50, ms", 1, 0),
    ("pace_p99", "pace p99, ms", 1, 0),
    ("pause_p99", "pause p99, s", 1000, 1),
    ("first_token_p99", "first token p99, s", 1000, 1),
]
SIMULATED = ["Cargo.lock", "Cargo.toml", "crates", ":(glob)scenarios/*.toml"]

# From a pattern of jobs, such as `friends:real:1-5`, to their results.
Lookup = Callable[[str], list[Result]]


def write(root: Path, results_of: Lookup) -> None:
    if sources.output(root, "git", "status", "--porcelain", "--", *SIMULATED):
        raise ValueError("the tables name their commit, so commit the changes to the crates and the scenarios first")
    commit = sources.output(root, "git", "log", "-1", "--format=%H", "--", *SIMULATED)[:8]
    kept.replace(root / PAGE, filled_in((root / PAGE).read_text(), results_of, commit))


def filled_in(page: str, results_of: Lookup, commit: str) -> str:
    if not page.count(BEGIN) == page.count(END) == len(BLOCK.findall(page)) > 0:
        raise ValueError(f"{PAGE} needs each table between {BEGIN} and {END}")
    results = {pattern: results_of(pattern) for block in BLOCK.findall(page) for pattern, _ in ROW.findall(block)}
    if missing := [pattern for pattern, runs in results.items() if any(run.error for run in runs)]:
        raise ValueError(f"some results of this simulator were not kept; run `scripts/gate {' '.join(missing)}` first")
    for run in (run for runs in results.values() for run in runs):
        if why := rules.why_it_is_void(run):
            raise ValueError(f"{run}, {why}")
    return BLOCK.sub(lambda block: _table(block[0], results, commit), page)


def _table(old: str, results: dict[str, list[Result]], commit: str) -> str:
    titles = [f"simulated at {commit}", "what it has", "broken promises", *(column[1] for column in COLUMNS)]
    rows = [titles, ["---"] * len(titles)]
    for pattern, description in ROW.findall(old):
        runs = results[pattern]
        scores = [_range([float(run.scores[name]) / unit for run in runs], decimals) for name, _, unit, decimals in COLUMNS]
        rows.append([f"`{pattern}`", description.strip(), _range([run.broken for run in runs], 0), *scores])
    return "\n\n" + "".join(f"| {' | '.join(row)} |\n" for row in rows) + "\n"


def _range(values: list[float], decimals: int) -> str:
    least, most = (f"{value:,.{decimals}f}" for value in (min(values), max(values)))
    return least if least == most else f"{least} to {most}"
