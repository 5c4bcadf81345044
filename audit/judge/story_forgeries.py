"""Shows that the checks can fail on the stories too: each forgery breaks one promise in a copy of the run's own record."""

import json
from collections.abc import Callable, Iterator
from itertools import pairwise

from verdict import Verdict

from . import swarm
from .needs import Json, is_verified, notices
from .reuse import cached_tokens
from .truth import Truth


def finished(r: Json, via: str = "generate", verify: bool = False) -> Json:
    alike: Iterator[Json] = (s for s in r["sessions"] if (s["via"], is_verified(s), s["outcome"]) == (via, verify, "done"))
    return next(s for s in alike if verify or not notices(s, "stalled"))


def with_most(r: Json, kind: str) -> Json:
    sessions: list[Json] = r["sessions"]
    return max(sessions, key=lambda s: len(notices(s, kind)))


def in_the_hole(r: Json, verify: bool) -> tuple[list[Json], float]:
    """The sessions that waited all through the longest, and its end."""
    since, until = max(swarm.lacking(Truth(r))[1:], key=lambda hole: hole[1] - hole[0])
    alike = [s for s in r["sessions"] if is_verified(s) == verify]
    return [s for s in alike if any(a < since + 1 and until < b for a, b in pairwise(s["times"]))], until


def delay(s: Json, first_token: int, seconds: float) -> None:
    s["times"][first_token:] = [t + seconds for t in s["times"][first_token:]]
    s["ended"] += seconds


def stall(s: Json, reason: str, blocks: list[int]) -> Json:
    """Before its last token."""
    s["notes"].append({"event": "stalled", "reason": reason, "blocks": blocks, "at": s["times"][-2], "after": len(s["tokens"]) - 1})
    return s


def without(s: Json, *kinds: str) -> None:
    s["notes"] = [n for n in s["notes"] if n["event"] not in kinds]


def flip(s: Json, index: int) -> None:
    s["tokens"][index] ^= 1


def repeated_token(r: Json) -> None:
    s = finished(r)
    s["tokens"].insert(5, s["tokens"][0])
    s["indices"].insert(5, 0)
    s["times"].insert(5, s["times"][4])


def hidden_hole(r: Json) -> None:
    for notice in notices(in_the_hole(r, verify=False)[0][0], "stalled"):
        notice["reason"] = "repairing"


def abandoned_session(r: Json) -> None:
    s, leaver = finished(r), next(n for n in r["nodes"] if n["ended_by"] == "term")
    notices(s, "route")[-1].update(chain=[[leaver["peer"], 0, r["blocks"]]], at=leaver["ended"])
    s["ended"] = r["end"]


def careless_move(r: Json) -> None:
    """All holders of the first block are away for a moment, just before the first act."""
    at = r["story"]["acts"][0]["at"] - 1
    for n in r["nodes"]:
        for i, (since, until, lo, hi) in enumerate(list(n["spans"])):
            if lo == 0 and since < at < (until or r["end"]):
                n["spans"][i : i + 1] = [[since, at, lo, hi], [at + 0.5, until, lo, hi]]


def forgotten_identity(r: Json) -> None:
    next(n for n in r["nodes"] if n["kind"] == "peer" and n["peer"] and not n["fresh"])["peer"] = "another"


def give_up(r: Json, fresh: bool, doors: list[str]) -> None:
    peer = next(n for n in r["nodes"] if n["name"] == "pinned0")
    gone = {"started": r["end"], "ended": r["end"] + 9, "ended_by": "itself", "exit": 1, "error": ["unreachable", "forged"]}
    r["nodes"].append({**peer, **gone, "peer": None, "ready": None, "listening": None, "spans": [], "fresh": fresh, "doors": doors})


def own_witness(r: Json) -> None:
    s = finished(r, verify=True)
    notices(s, "witness")[0]["chain"][0][0] = notices(s, "route")[0]["chain"][0][0]


def unconfirmed_tokens(r: Json) -> None:
    """The youngest verified session goes on with the first holder that comes back."""
    waiting, until = in_the_hole(r, verify=True)
    s = max(waiting, key=lambda it: it["asked"])
    s["times"] = [t for t in s["times"] if t < until] + [until + 1 + n * 0.7 for n in range(12)]


def lone_token(r: Json) -> None:
    finished(r, verify=True)["times"][-1] = sum(swarm.lone(Truth(r))[-1]) / 2


def no_lone_holder(r: Json) -> None:
    """Every peer has a twin."""
    r["nodes"] += [{**n, "name": f"{n['name']}'s twin"} for n in r["nodes"] if n["kind"] == "peer"]


def ghost(r: Json) -> None:
    wiped = next(n["name"] for n in r["nodes"] if n["kind"] == "peer" and n["fresh"] and n["is_back"])
    former = next(n["peer"] for n in r["nodes"] if n["name"] == wiped)
    [p for p in r["probes"] if p["kind"] == "status"][-1]["listed"].append(former)


def late_refusal(r: Json) -> None:
    s = with_most(r, "progress")
    s.update(tokens=[], times=[], indices=[], notes=[], outcome="busy", message="forged", ended=s["asked"] + 31)


def wrong_answer(r: Json, promise: str) -> None:
    next(p for p in r["probes"] if p.get("promise") == promise)["got"] = "something else"


# For each story: a forgery's name, the promise and some words of the complaint that it must bring about, and the forgery.
FORGERIES: dict[str, list[tuple[str, str, str, Callable[[Json], object]]]] = {
    "crowd": [
        ("wrong_token", "B1", "wrong token", lambda r: flip(finished(r), 3)),
        ("wrong_digest", "1", "wrong digest", lambda r: finished(r, "stream").update(digest="0" * 16)),
        ("repeated_token", "B2", "indices", repeated_token),
        ("lost_ending", "2", "never finished", lambda r: finished(r).update(outcome="broken off", endings=[])),
        ("long_silence", "3", "no token", lambda r: delay(finished(r, "stream"), -2, 30)),
        ("long_silence", "4", "no `stalled`", lambda r: delay(finished(r, "stream"), -2, 30)),
        ("hidden_hole", "5", "hole not called", hidden_hole),
        ("invented_hole", "5", "`no_holder` was not so", lambda r: stall(finished(r), "no_holder", [0, 1])),
        ("invented_shortage", "5", "`capacity` was not so", lambda r: stall(finished(r), "capacity", [0, r["blocks"]])),
        ("late_start", "7", "in time", lambda r: delay(finished(r), 0, 30)),
        ("starvation", "10", "starved", lambda r: delay(stall(finished(r), "capacity", [0, 1]), -1, 60)),
        ("abandoned_session", "18", "leaver", abandoned_session),
        ("careless_move", "11", "no holder that answers", careless_move),
        ("wrong_exit_code", "46", "exit code", lambda r: finished(r).update(exit=1)),
        ("long_silence", "36", "no `waiting`", lambda r: delay(finished(r, "stream"), -2, 30)),
        ("forgotten_identity", "54", "wrong identity", forgotten_identity),
        ("leaked_session", "37", "still held", lambda r: wrong_answer(r, "37")),
        ("own_witness", "22", "shares a peer", own_witness),
        ("lone_token", "23", "had one holder", lone_token),
        ("unconfirmed_tokens", "23", "no second holder can have", unconfirmed_tokens),
        ("slander", "24", "liar", lambda r: finished(r)["notes"].append({"event": "liar", "peer": "honest", "at": r["end"], "after": 0})),
        ("ghost", "48", "has not run", ghost),
        ("thin_load", "audit", "too few", lambda r: r["story"]["acts"][0].update(open=7)),
        ("no_lone_holder", "audit", "no lone holder", no_lone_holder),
    ],
    "probes": [("failed_probe", "68", "", lambda r: wrong_answer(r, "68"))],
    "trio": [
        ("own_witness", "22", "shares a peer", own_witness),
        ("giving_up_within_reach", "61", "by itself", lambda r: give_up(r, True, ["pinned1"])),
        ("giving_up_on_an_old_disk", "61", "by itself", lambda r: give_up(r, False, [])),
    ],
    "liars": [("slandered_beside_liars", "24", "liar", lambda r: notices(with_most(r, "liar"), "liar")[0].update(peer="honest"))],
    "long-prompts": [
        ("silent_prefill", "8", "over 5 s", lambda r: without(with_most(r, "progress"), "progress", "stalled")),
        ("falling_progress", "8", "fell", lambda r: notices(with_most(r, "progress"), "progress")[-1].update(done=-1)),
        ("late_refusal", "7", "in time", late_refusal),
        ("silent_replay", "9", "no word", lambda r: without(with_most(r, "replaying"), "replaying")),
        ("endless_replay", "9", "its positions", lambda r: (n := notices(with_most(r, "replaying"), "replaying")[-1]).update(total=2 * n["total"])),
        ("wild_estimate", "9", "wild", lambda r: notices(with_most(r, "replaying"), "replaying")[-1].update(left_s=600)),
    ],
    "conversations": [
        ("shared_between_keys", "38", "cached tokens", lambda r: max(r["sessions"], key=cached_tokens).update(key="a stranger's")),
        ("shared_between_keys", "71", "sooner", lambda r: max(r["sessions"], key=cached_tokens).update(key="a stranger's")),
        ("shared_between_gateways", "38", "cached tokens", lambda r: max(r["sessions"], key=cached_tokens).update(client=0)),
    ],
    "checkpoint": [
        ("wrong_chat_token", "B1", "wrong token", lambda r: flip(finished(r, "stream"), -1)),
        ("broken_schema", "32", "schema", lambda r: [s.update(text="{}") for s in r["sessions"]]),
    ],
}


def unnoticed_in_story(record: Json, judge: Callable[[Json], Verdict]) -> Iterator[tuple[str, bool]]:
    """Says, for each forgery, its name and whether its check had nothing new to say."""
    if forgeries := FORGERIES.get(record["world"]):
        text, base = json.dumps(record), judge(record)
        for name, promise, words, forge in forgeries:
            try:
                forge(forged := json.loads(text))
            except (StopIteration, IndexError, ValueError):
                yield f"{name}, for which the record has nothing", True
            else:
                yield f"{name} ({promise})", not complaints(judge(forged), promise, words) - complaints(base, promise, words)


def complaints(v: Verdict, promise: str, words: str) -> set[tuple[str, str]]:
    return {(what, case) for (broken, what), cases in v.broken.items() if broken == promise and words in what for _, case in cases}
