"""Arithmetic on spells of time, each a pair (from, until)."""

from .limits import FOREVER


def minus(spells, holes):
    for a, b in holes:
        spells = [s for x, y in spells for s in ((x, min(y, a)), (max(x, b), y)) if s[0] < s[1]]
    return spells


def clip(spells, lo, hi):
    return [(max(a, lo), min(b, hi)) for a, b in spells if a < hi and lo < b]


def meet(spells, lo, hi):
    return any(a <= hi and lo <= b for a, b in spells)


def closed(spells):
    return [(a, FOREVER if b is None else b) for a, b in spells]
