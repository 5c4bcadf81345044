"""Divides the cores between the tests on real clocks, which fail if they are starved, and all other work.

As a program it prints the two lists for `taskset`, or nothing where the two kinds must take turns.
"""

import os
import sys
from dataclasses import dataclass

from gating import machine, plan

VARIABLE = "REAL_CLOCK_CORES"
# The tests on real clocks get half, and leave most of that idle. Their bursts filled a quarter: see journal/landing.md.
FEWEST_FOR_REAL_CLOCKS = 4


@dataclass(frozen=True)
class Division:
    real_clocks: list[int]
    rest: list[int]


def divide() -> Division | None:
    usable = sorted(os.sched_getaffinity(0))[: machine.cores()]
    if named := os.environ.get(VARIABLE):
        try:
            real_clocks = plan.parse_seeds(named)
        except ValueError:
            sys.exit(f"{VARIABLE} is `{named}`, and must name cores as in 24-31 or 2,6-7")
    else:
        count = len(usable) // 2
        real_clocks = usable[-count:] if count >= FEWEST_FOR_REAL_CLOCKS else []
    rest = [core for core in usable if core not in real_clocks]
    return Division(real_clocks, rest) if real_clocks and rest else None


if __name__ == "__main__" and (division := divide()):
    print(*(",".join(map(str, cores)) for cores in (division.real_clocks, division.rest)))
