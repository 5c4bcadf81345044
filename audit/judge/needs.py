"""How many holders of each block a session needs."""

from collections.abc import Iterable, Sequence
from typing import Any

Json = dict[str, Any]
Spells = list[tuple[float, float]]
# So many of every block, or else one of these blocks and two of the others.
Need = int | frozenset[int]


def blocks_in(spans: Iterable[Sequence[int]]) -> frozenset[int]:
    return frozenset(block for span in spans for block in range(*span))


def notices(s: Json, *kinds: str) -> list[Json]:
    return [n for n in s["notes"] if n["event"] in kinds]


def self_witnessed(route: Json, witness: Json) -> frozenset[int]:
    """The blocks whose witness is on their hop's own peer."""
    own = (blocks_in([hop[1:]]) & blocks_in([it[1:]]) for hop in route["chain"] for it in witness["chain"] if hop[0] == it[0])
    return frozenset().union(*own)


def is_verified(s: Json) -> bool:
    return bool(s["ask"].get("verify") or s.get("by_default"))


def unverified(s: Json) -> frozenset[int]:
    """The blocks that its answer has named as unverified."""
    told = [span for n in s["notes"] if n["event"] == "unverified" for span in n["blocks"]]
    return blocks_in(told + s.get("unverified_field", []))


def need_of(s: Json) -> Need:
    return (s.get("by_default") and unverified(s)) or 1 + is_verified(s)


def need_at(need: Need, block: int) -> int:
    return need if isinstance(need, int) else 2 - (block in need)
