"""The two files that the gate holds a change to: the known breakers, and the main job's best pace."""

import itertools
import json
import tomllib
from dataclasses import dataclass

FOLDER = "scenarios/recorded"
BREAKERS = f"{FOLDER}/known-breakers.toml"
PACE = f"{FOLDER}/best-pace.toml"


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
    best_pace: float


def read(root):
    return Records(parse_breakers((root / BREAKERS).read_text()), parse_pace((root / PACE).read_text()))


def parse_breakers(text):
    breakers = {}
    for name, fields in tomllib.loads(text).items():
        if not (isinstance(fields, dict) and isinstance(fields.get("worst"), int) and fields.get("reason")):
            raise ValueError(f"{BREAKERS}: `{name}` needs a whole number as `worst`, and a `reason`")
        breakers[name] = Breaker(fields["worst"], fields["reason"])
    return breakers


def parse_pace(text):
    pace = tomllib.loads(text).get("mean_pace_p99")
    if not (isinstance(pace, int | float) and pace > 0):
        raise ValueError(f"{PACE} needs a number as `mean_pace_p99`")
    return pace


def write(root, records):
    tables = [f"\n[{name}]\nworst = {it.worst}\nreason = {json.dumps(it.reason)}\n" for name, it in records.breakers.items()]
    _replace_after_comments(root / BREAKERS, "".join(tables))
    _replace_after_comments(root / PACE, f"mean_pace_p99 = {records.best_pace}\n")


def _replace_after_comments(path, text):
    comments = itertools.takewhile(lambda line: line.startswith("#"), path.read_text().splitlines(keepends=True))
    path.write_text("".join(comments) + text)
