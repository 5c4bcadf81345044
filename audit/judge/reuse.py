"""Whose KV cache a session may start from."""

from collections import defaultdict
from os.path import commonprefix

from verdict import Verdict

from .needs import Json, is_verified, unverified


def cached_tokens(s: Json) -> int:
    return int((s.get("usage") or {}).get("prompt_tokens_details", {}).get("cached_tokens", 0))


def judge_reuse(v: Verdict, sessions: list[Json]) -> None:
    scopes = defaultdict(list)
    for s in sessions:
        scopes[s["client"], s.get("key"), s["ask"]["prompt"][0]].append(s)
    for scope in scopes.values():
        for s in filter(cached_tokens, scope):
            judge_one(v, s, [other for other in scope if other is not s and other["asked"] < (s["times"] or [s["ended"]])[0]])


def judge_one(v: Verdict, s: Json, earlier: list[Json]) -> None:
    cached = cached_tokens(s)
    own = max((shared(s, other) for other in earlier), default=0)
    v.hold("38", cached <= own, "more cached tokens than its gateway and key had sent", s, lambda: f"{cached}, not {own}")
    if is_verified(s):
        confirmed = max((shared(s, other) for other in earlier if is_verified(other) and unverified(other) <= unverified(s)), default=0)
        v.hold("88", cached <= confirmed, "it verified blocks on unverified KV cache", s, lambda: f"{cached}, not {confirmed}")


def shared(s: Json, other: Json) -> int:
    """The positions of its prompt that the other can have computed. One that was cut short may have run ahead of its caller."""
    text = other["ask"]["prompt"] + other["tokens"] + other.get("ahead", [])
    return len(commonprefix([s["ask"]["prompt"], text]))
