"""The two files that the gate holds a change to: the known breakers, and the best scores."""

import itertools
import json
import tomllib
from dataclasses import dataclass

from .means import MEANS

FOLDER = "scenarios/recorded"
BREAKERS = f"{FOLDER}/known-breakers.toml"
BEST = f"{FOLDER}/best-scores.toml"


@dataclass(frozen=True)
class Breaker:
    """Why a scenario breaks promises, and the most that one run has broken."""

    worst: int
    reason: str

    @property
    def limit(self):
        """Runs are chaotic, so a run may break this many."""
        return 2 * self.worst + 10


@dataclass(frozen=True)
class Records:
    breakers: dict[str, Breaker]
    best: dict[str, float]


def read(root):
    return Records(parse_breakers((root / BREAKERS).read_text()), parse_best((root / BEST).read_text()))


def parse_breakers(text):
    breakers = {}
    for name, fields in tomllib.loads(text).items():
        if not (isinstance(fields, dict) and isinstance(fields.get("worst"), int) and fields.get("reason")):
            raise ValueError(f"{BREAKERS}: `{name}` needs a whole number as `worst`, and a `reason`")
        breakers[name] = Breaker(fields["worst"], fields["reason"])
    return breakers


def parse_best(text):
    best = tomllib.loads(text)
    for mean in MEANS:
        if not isinstance(best.get(mean.name), int | float):
            raise ValueError(f"{BEST} needs a number as `{mean.name}`")
    return best


def write(root, records):
    tables = [f"\n[{name}]\nworst = {it.worst}\nreason = {json.dumps(it.reason)}\n" for name, it in records.breakers.items()]
    _replace_after_comments(root / BREAKERS, "".join(tables))
    _replace_after_comments(root / BEST, "".join(f"{name} = {best}\n" for name, best in records.best.items()))


def _replace_after_comments(path, text):
    comments = itertools.takewhile(lambda line: line.startswith("#"), path.read_text().splitlines(keepends=True))
    path.write_text("".join(comments) + text)
