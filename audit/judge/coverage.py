"""A check that had nothing to look at would hold, and say nothing. So a story fails if it never met what it was built for."""

from verdict import Verdict

from . import swarm
from .limits import FIRST_S, FOREVER, REFUSALS
from .needs import is_verified, notices
from .reuse import cached_tokens
from .truth import Truth


def judge_coverage(v: Verdict, truth: Truth) -> None:
    story, peers = truth.story, len({p["name"] for p in truth.peers})
    v.hold("audit", story["is_told"], "the story was not told to its end")
    for act in story["acts"]:
        # Some may be loading: 4 of the crowd's 104, or one of a few.
        is_full = act["open"] >= story["full_load"] and act["peers"] >= peers - max(1, peers // 25)
        v.hold("audit", is_full, "an act began with too few sessions or peers", None, act.__repr__)
    if "lone holder" in story["must_meet"]:
        for since, _ in swarm.lacking(truth)[1:2] + swarm.lone(truth):
            is_met = any(is_verified(s) and s["asked"] < since < (s["ended"] or FOREVER) for s in truth.r["sessions"])
            v.hold("audit", is_met, "no verified session met a hole or a lone holder", None, f"at {since}".format)
    met = what_was_met(truth)
    for what in story["must_meet"]:
        v.hold("audit", bool(met[what]), f"the record has no {what}")


def what_was_met(truth: Truth) -> dict[str, object]:
    sessions, probes = truth.r["sessions"], truth.r["probes"]
    done = [s for s in sessions if s["outcome"] == "done"]
    repaired = [s for s in done if len(notices(s, "route")) > 1]
    returned = [n for n in truth.nodes if n["kind"] in ("peer", "boot") and n["peer"] and n.get("is_back")]
    return {
        "hole": swarm.lacking(truth)[1:],
        "lone holder": swarm.lone(truth),
        "session that outlived every node": [s for a, b in swarm.dark(truth)[1:] for s in repaired if s["asked"] < a and b < s["ended"]],
        "repair": repaired,
        "repair under a penalty": [s for s in repaired if any("penalty" in field for field in s["ask"])],
        "repair under a schema": [s for s in repaired if "response_format" in s["ask"]],
        "repair of reused KV cache": [s for s in repaired if cached_tokens(s)],
        "prefill of over 30 s": [s for s in done if s["times"] and s["times"][0] - s["asked"] > FIRST_S],
        "replay that was told": [s for s in repaired if len(notices(s, "replaying")) > 1],
        "stall for capacity": [s for s in sessions if not is_verified(s) for n in notices(s, "stalled") if n["reason"] == "capacity"],
        "witness": [s for s in sessions if is_verified(s) and notices(s, "witness")],
        "liar that was named": [s for s in done if is_verified(s) and notices(s, "liar")],
        "refusal": [s for s in sessions if s["outcome"] in REFUSALS],
        "leaver": [n for n in truth.peers if n["ended_by"] == "term"],
        "old disk": [n for n in returned if not n["fresh"]],
        "empty disk": [n for n in returned if n["fresh"]],
        "status": [p for p in probes if p["kind"] == "status" and p["listed"]],
        "probe": [p for p in probes if p["kind"] == "question"],
    }
