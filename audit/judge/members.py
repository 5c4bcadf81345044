"""Who is who: the identity that a disk keeps, and the peers that `relay status` lists."""

from verdict import Verdict

from .limits import FOREVER, FORGET_S
from .truth import Truth


def judge_members(v: Verdict, truth: Truth) -> None:
    known: dict[str, str] = {}
    for n in truth.nodes:
        if n["kind"] in ("peer", "boot", "gateway") and n["peer"]:
            # Gateways keep nothing.
            is_kept = n["kind"] != "gateway" and n.get("keeps_data", True) and not n["fresh"]
            if n["name"] in known and (truth.story or n["fresh"]):
                example = f"{n['name']}, started at {n['started']:.1f}".format
                v.hold("54", (known[n["name"]] == n["peer"]) == is_kept, "the wrong identity for its disk", None, example)
            known[n["name"]] = n["peer"]
    for probe in truth.r["probes"]:
        if probe["kind"] == "status":
            lately = {n["peer"] for n in truth.nodes if n["started"] <= probe["end"] and (n["exited"] or FOREVER) > probe["at"] - FORGET_S}
            ghosts = sorted(set(probe["listed"]) - lately)
            v.hold("48", not ghosts, f"`status` lists a peer that has not run for {FORGET_S} s", None, f"{ghosts} at {probe['at']}".format)
