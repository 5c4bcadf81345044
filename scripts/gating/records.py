"""The files that the gate holds a change to: the known breakers, the best scores, and the fixes that have made one of those rise."""

import itertools
import json
import tomllib
from dataclasses import dataclass

from .means import MEANS

FOLDER = "scenarios/recorded"
BREAKERS = f"{FOLDER}/known-breakers.toml"
BEST = f"{FOLDER}/best-scores.toml"
RISES = f"{FOLDER}/rises.toml"


@dataclass(frozen=True)
class Breaker:
    """Why a scenario breaks promises, and the most that one run has broken."""

    worst: int
    reason: str
    # The same for each kind. Early versions of the list have none, and hold only the sum.
    kinds: dict[str, int] | None = None
    # The largest share that a run has refused, of those that broke `refused_max`.
    refused_share: float = 0

    def excess(self, kinds):
        """What a run has broken beyond the record of each kind."""
        if self.kinds is None:
            return {}
        over = {kind: count - self.kinds.get(kind, 0) for kind, count in kinds.items()}
        return {kind: count for kind, count in over.items() if count > 0}


@dataclass(frozen=True)
class Records:
    breakers: dict[str, Breaker]
    best: dict[str, float]


@dataclass(frozen=True)
class Rise:
    """A fix's commit has cost so much that a best score was recorded anew, as its journal entry says."""

    score: str
    to: float
    fix: str
    journal: str


def read_rises(root):
    rises = []
    for fields in tomllib.loads((root / RISES).read_text()).get("rise", []) if (root / RISES).exists() else []:
        types = {"score": str, "to": int | float, "fix": str, "journal": str}
        if fields.keys() != types.keys() or not all(isinstance(fields[key], kind) for key, kind in types.items()):
            raise ValueError(f"{RISES}: each `[[rise]]` needs `score`, `fix` and `journal` as text, `to` as a number, and no more")
        rises.append(Rise(**fields))
    return rises


def read(root):
    return Records(parse_breakers((root / BREAKERS).read_text()), parse_best((root / BEST).read_text()))


def parse_breakers(text):
    breakers = {}
    for name, fields in tomllib.loads(text).items():
        if not (isinstance(fields, dict) and isinstance(fields.get("worst"), int) and fields.get("reason")):
            raise ValueError(f"{BREAKERS}: `{name}` needs a whole number as `worst`, and a `reason`")
        kinds, share = fields.get("kinds"), fields.get("refused_share", 0)
        if not (kinds is None or isinstance(kinds, dict) and all(isinstance(count, int) for count in kinds.values())):
            raise ValueError(f"{BREAKERS}: the `kinds` of `{name}` must be a table of whole numbers")
        if not (isinstance(share, int | float) and 0 <= share <= 1):
            raise ValueError(f"{BREAKERS}: the `refused_share` of `{name}` must be from 0 to 1")
        breakers[name] = Breaker(fields["worst"], fields["reason"], kinds, share)
    return breakers


def parse_best(text):
    best = tomllib.loads(text)
    for mean in MEANS:
        if not isinstance(best.get(mean.name), int | float):
            raise ValueError(f"{BEST} needs a number as `{mean.name}`")
    return best


def write(root, records):
    _replace_after_comments(root / BREAKERS, "".join(_table(*entry) for entry in records.breakers.items()))
    _replace_after_comments(root / BEST, "".join(f"{name} = {best}\n" for name, best in records.best.items()))


def _table(name, breaker):
    lines = [f"[{name}]", f"worst = {breaker.worst}"]
    if breaker.kinds is not None:
        counts = ", ".join(f"{kind} = {count}" for kind, count in sorted(breaker.kinds.items()))
        lines.append(f"kinds = {{ {counts} }}" if counts else "kinds = {}")
    if breaker.refused_share:
        lines.append(f"refused_share = {breaker.refused_share}")
    return "\n".join(["", *lines, f"reason = {json.dumps(breaker.reason)}", ""])


def _replace_after_comments(path, text):
    comments = itertools.takewhile(lambda line: line.startswith("#"), path.read_text().splitlines(keepends=True))
    path.write_text("".join(comments) + text)
