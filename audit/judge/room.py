"""Whether room was short, by the judge's own count. A client's `capacity` or `busy` is never taken at its word."""

from itertools import accumulate

from .limits import FOREVER, REFUSALS, RESUME_S, STALE_S
from .needs import Json, Spells, is_verified
from .spells import closed, meet
from .truth import Truth

# Sessions do not pack perfectly, so caches are short once they have less than this many times what is wanted.
PACKING = 1.25
# A session's last page is counted whole.
PAGE = 64
# Holders are short of compute once each would take this long to compute all open sessions again.
BACKLOG_S = 3
# The machine is short of CPU once its timers are this late.
LATE_S = 0.1


def cramped(truth: Truth, s: Json, blocks: range, lo: float, hi: float) -> Spells:
    """The seconds of this time in which the holders of one of these blocks could not hold all open sessions at their full lengths."""
    found: Spells = []
    while lo < hi:
        until = min(lo + 1, hi)
        wanted = most_wanted(truth, lo - RESUME_S, until)
        if any(sum(p["cache"] for p in holders) < PACKING * wanted for holders in holders_of(truth, s, blocks, lo, until)):
            found.append((lo, until))
        lo = until
    return found


def why_busy(truth: Truth, s: Json, blocks: range) -> str | None:
    """What these blocks were short of, from a little before a session was asked for until it was refused."""
    lo, hi = s["asked"] - STALE_S, s["ended"]
    wanted = most_wanted(truth, s["asked"] - RESUME_S, hi) + (0 if was_admitted(s) else size(s))
    views = holders_of(truth, s, blocks, lo, hi)
    if any(open_to(s, holders) < PACKING * wanted for holders in views):
        return "the KV caches were short"
    if any(sum(is_quick(p, wanted, hi) for p in holders) < min(len(holders), 1 + is_verified(s)) for holders in views):
        return "compute or links were short"
    return "the machine was late" if truth.late(s["asked"] - RESUME_S, hi) >= LATE_S else None


def open_to(s: Json, holders: list[Json]) -> float:
    """The KV cache that is not kept for repairs, as OPERATING.md's sizing has it. A holder that dwarfs the others cannot be spared in full."""
    *others, largest = sorted(int(p["cache"]) for p in holders) or [0]
    spare = sum(others) + max(0, largest - 2 * sum(others))
    if not is_verified(s) or not others:
        return spare
    # One of its two chains must fit without the largest holder, though all keep the same share, and without the two largest of more.
    return min(spare, 2 * sum(others) * spare / (sum(others) + largest), 2 * sum(others[:-1] or others))


def is_quick(p: Json, positions: int, at: float) -> bool:
    *_, lo, hi = p["spans"][-1]
    backlog_s = (positions * p["position"] + p["step"]) * (hi - lo) / 1000
    return backlog_s <= BACKLOG_S and not p.get("is_thin") and not meet(closed(p["slow"]), at - 30, at)


def holders_of(truth: Truth, s: Json, blocks: range, lo: float, hi: float) -> list[list[Json]]:
    """Each set of holders that one of these blocks had within the session's reach at some time in between."""
    return [truth.view(s["host"], t)[block] for t in [max(lo, 0), *(t for t in truth.times if lo < t < hi)] for block in blocks]


def most_wanted(truth: Truth, lo: float, hi: float) -> int:
    """The most positions that sessions which were open at once could come to."""
    sessions = [s for s in truth.r["sessions"] if s["asked"] <= hi and lo <= (s["ended"] or FOREVER) and was_admitted(s)]
    changes = [change for s in sessions for change in ((s["asked"], size(s)), (s["ended"] or FOREVER, -size(s)))]
    return max(accumulate((step for _, step in sorted(changes)), initial=0))


def was_admitted(s: Json) -> bool:
    return bool(s["tokens"] or s["outcome"] not in REFUSALS or any(n["event"] == "route" for n in s["notes"]))


def size(s: Json) -> int:
    return int(len(s["ask"]["prompt"]) + s["ask"]["max_tokens"]) * (1 + is_verified(s)) + PAGE
