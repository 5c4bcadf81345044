"""Whose KV cache a session may start from."""

from collections import defaultdict
from os.path import commonprefix

from verdict import Verdict

from .needs import Json, notices
from .truth import Truth


def cached_tokens(s: Json) -> int:
    return int((s.get("usage") or {}).get("prompt_tokens_details", {}).get("cached_tokens", 0))


def judge_reuse(v: Verdict, truth: Truth) -> None:
    scopes = defaultdict(list)
    # Requests that are recorded as no session leave KV cache too.
    for s in truth.r["sessions"] + [probe for probe in truth.r["probes"] if probe["kind"] == "prompt"]:
        scopes[s["client"], s.get("key"), s["ask"]["prompt"][0]].append(s)
    for scope in scopes.values():
        for s in scope:
            if s["tokens"] or cached_tokens(s):
                judge_one(v, truth, s, [other for other in scope if other is not s and other["asked"] < (s["times"] or [s["ended"]])[0]])


def judge_one(v: Verdict, truth: Truth, s: Json, earlier: list[Json]) -> None:
    cached = cached_tokens(s)
    own = max((shared(s, other) for other in earlier), default=0)
    v.hold("38", cached <= own, "more cached tokens than its gateway and key had sent", s, lambda: f"{cached}, not {own}")
    if any("interventions" in it["ask"] for it in (s, *earlier)):
        alike = max((shared(s, other) for other in earlier if other["ask"].get("interventions") == s["ask"].get("interventions")), default=0)
        v.hold("100", cached <= alike, "it reused the KV cache of other interventions", s, lambda: f"{cached}, not {alike}")
    if s["tokens"] and (routes := notices(s, "route")):
        # A chain's longest hop must spend its emulated delay on each position that is new to a key.
        blocks = min(max(hi - lo for _, lo, hi in route["chain"]) for route in routes)
        least, took = (len(s["ask"]["prompt"]) - own) * blocks * truth.position_s, s["times"][0] - s["asked"]
        v.hold("71", took >= least, "a first token sooner than its prefill allows", s, lambda: f"{took:.2f} s, not {least:.2f}")


def shared(s: Json, other: Json) -> int:
    """The positions of its prompt that the other can have computed. One that was cut short may have run ahead of its caller."""
    text = other["ask"]["prompt"] + other["tokens"] + other.get("ahead", [])
    return len(commonprefix([s["ask"]["prompt"], text]))
