"""What can be asked of a story only, on top of all else. It says by itself when room is `tight` or `short`, and it deals no fault that
leaves the truth in doubt: no slow spell, no cut between two parts of the swarm, and no leave without an heir."""

from itertools import pairwise

from verdict import Verdict

from . import swarm
from .limits import FIRST_S, FOREVER, NOTICE_S, REFUSALS, RESUME_S
from .needs import Json, Spells, is_verified, notices
from .sessions import under
from .spells import clip, closed, meet
from .truth import Truth


def judge_strictly(v: Verdict, truth: Truth) -> None:
    firsts = [(s["asked"], s["times"][0]) for s in truth.r["sessions"] if s["tokens"]]
    thin, lone, faults = swarm.lacking(truth, 2), swarm.lone(truth), swarm.faults(truth)
    for s in truth.r["sessions"]:
        judge_course(v, truth, s)
        judge_reasons(v, truth, s)
        judge_order(v, truth, s, firsts, thin if is_verified(s) else [])
        judge_handovers(v, truth, s)
        judge_estimates(v, truth, s, faults)
        if is_verified(s):
            judge_pairing(v, s)
            judge_confirmation(v, truth, s, thin, lone, faults)
    moves = {until for p in truth.peers for _, until, *_ in p["spans"]} | {p["ended"] for p in truth.peers if p["ended_by"] == "term"}
    for block in range(truth.n):
        for since, _ in swarm.lacking(truth, 1, [block, block + 1])[1:]:
            is_forced = since not in moves or any(since - 2 <= t <= since for t in faults)
            v.hold("11", is_forced, "a move left a block with no holder that answers", None, f"block {block} at {since}".format)


def judge_course(v: Verdict, truth: Truth, s: Json) -> None:
    client, ended = truth.nodes[s["client"]], s["ended"] or truth.r["end"]
    lost_its_gateway = client["kind"] == "gateway" and (s["asked"] <= (client["ready"] or FOREVER) or (client["ended"] or FOREVER) < ended)
    has_error = s["outcome"] not in (None, "done", "hung up", "broken off")
    gave_up = has_error and (not s["tokens"] or ended - s["times"][-1] >= client["patience"])
    v.hold("2", s["outcome"] in ("done", "hung up") or gave_up or lost_its_gateway, "never finished", s, lambda: str(s["outcome"]))
    waited = (s["times"] or [ended])[0] - s["asked"]
    limit = FIRST_S if has_error and not s["tokens"] else FIRST_S + truth.allowance(s)
    v.hold("7", waited <= limit, "neither token nor refusal in time", s, lambda: f"{s['outcome']} after {waited:.1f} s", waited)
    last = {n["after"]: n["event"] for n in notices(s, "stalled", "resumed") if n["after"] < len(s["tokens"])}
    v.hold("45", "stalled" not in last.values(), "a token with no `resumed`", s)


def judge_reasons(v: Verdict, truth: Truth, s: Json) -> None:
    """A reason may be 5 s old. A shortage may last while those who waited for room are repaired."""
    for n in notices(s, "stalled"):
        v.hold("5", is_true_stall(v, truth, s, n), f"`{n['reason']}` was not so in this act", s, n.__repr__)
    if s["outcome"] not in (None, "done", "hung up", "broken off"):
        v.hold("6", is_true_error(truth, s), f"`{s['outcome']}` was not so in this act", s, lambda: f"at {s['ended']}: {s['message']}")


def is_true_stall(v: Verdict, truth: Truth, s: Json, n: Json) -> bool:
    since, at, apart = n["at"] - NOTICE_S, n["at"], swarm.cut_off(truth, s["host"])
    if n["reason"] == "no_holder":
        # A stall has no word for being cut off, but a refusal has.
        return bool(meet(swarm.lacking(truth, 1, n.get("blocks")) + apart, since, at))
    if n["reason"] == "capacity" and "lacks" in n:
        return bool(is_verified(s) and n["lacks"] == "holder" and meet(swarm.lacking(truth, 2, n["blocks"]) + apart, since, at))
    if n["reason"] == "capacity" and (excuse := why_capacity(truth, s, n)):
        v.excuses[f"a story's notice was believed, as {excuse}"] += 1
        return True
    return bool(n["reason"] == "repairing")


def is_true_error(truth: Truth, s: Json) -> bool:
    since, at = s["asked"] - NOTICE_S, s["ended"]
    if s["outcome"] == "no_holder":
        return bool(meet(swarm.lacking(truth, 1 + is_verified(s)), since, at))
    if s["outcome"] == "busy":
        return bool(meet(closed(truth.story["tight"]), at - RESUME_S, at))
    if s["outcome"] == "unreachable" and s.get("doors"):
        doors = [n for n in truth.nodes if n["name"] in s["doors"]]
        return not any(a < s["asked"] and at < b for door in doors for a, b in swarm.answering(truth, door))
    return bool(s["outcome"] in REFUSALS and meet(swarm.cut_off(truth, s["host"]) + swarm.dark(truth), since, at))


def why_capacity(truth: Truth, s: Json, n: Json) -> str | None:
    blocks, since, at = range(*n["blocks"]), n["at"] - NOTICE_S, n["at"]
    if meet(closed(truth.story["tight"]), at - RESUME_S, at):
        return "the story left little room"
    if len(blocks) == truth.n and meet(closed(truth.nodes[s["client"]]["paused"]), since, at):
        return "the client was held up"
    views = [truth.view(swarm.ANYWHERE, t) for t in [max(since, 0), *(t for t in truth.times if since < t <= at)]]
    holders = [{p["peer"] for p in view[block]} for view in views for block in blocks]
    alone = {peer for held in holders if len(held) == 1 for peer in held}
    if truth.position_s and alone and any(is_replaying(other, alone, at) for other in truth.r["sessions"]):
        return "a lone holder was replaying"
    if is_verified(s) and any(len(held) < 2 for held in holders):
        return "a verified session lacked a second holder"
    return None


def is_replaying(s: Json, peers: set[str], at: float) -> bool:
    """It has had tokens, but none since it lately got a route through one of these peers."""
    route = next((n for n in reversed(notices(s, "route")) if n["at"] <= at), None)
    return bool(route and 0 < route["after"] == sum(t <= at for t in s["times"]) and at - route["at"] < RESUME_S and peers_of([route]) & peers)


def peers_of(chains: list[Json]) -> set[str]:
    return {hop[0] for n in chains for hop in n["chain"]}


def judge_order(v: Verdict, truth: Truth, s: Json, firsts: Spells, helpless: Spells) -> None:
    """Any newcomer counts, and a verified session too. But no refusal could help that while it lacks a second holder."""
    for index, (lo, hi) in enumerate(pairwise([*s["times"], s["ended"] or truth.r["end"]]), 1):
        patience = RESUME_S
        for since, until in under(s, lo, hi, index, "capacity") if hi - lo > RESUME_S else []:
            start, patience = since + patience, max(0, patience - (until - since))
            is_passed = any(start <= asked and first < until and not meet(helpless, asked, asked) for asked, first in firsts)
            v.hold("10", not is_passed, "starved while others were let in", s, f"from {start:.1f} to {until:.1f}".format)


def judge_handovers(v: Verdict, truth: Truth, s: Json) -> None:
    gone = {p["peer"]: p["exited"] for p in truth.peers if p["ended_by"] == "term" and p["exited"]}
    for kind in ("route", "witness"):
        for chain, after in pairwise([*notices(s, kind), {"at": s["ended"] or truth.r["end"]}]):
            for peer in peers_of([chain]) & gone.keys():
                v.hold("18", not chain["at"] < gone[peer] < after["at"], "still on a leaver when it exited", s, f"at {gone[peer]}".format)


def judge_estimates(v: Verdict, truth: Truth, s: Json, faults: list[float]) -> None:
    """Only a fault before the next token excuses an estimate here. A peer's return does not."""
    for n in notices(s, "replaying"):
        for end in s["times"][n["after"] : n["after"] + 1]:
            if not meet([(t, t) for t in faults] + swarm.lacking(truth, 1 + is_verified(s)), n["at"], end):
                least, most = sorted([n["left_s"], end - n["at"]])
                example = f"{n['left_s']} s at {n['at']}, until {end}".format
                v.hold("9", most <= 3 * least + RESUME_S, "a wild estimate, with no fault after it", s, example)


def judge_pairing(v: Verdict, s: Json) -> None:
    if s["via"] == "generate":
        pairs = pairwise([*s["notes"], {"event": "the end"}])
        is_followed = all(b["event"] == "witness" and a["after"] == b["after"] for a, b in pairs if a["event"] == "route")
        v.hold("22", is_followed, "a route that no witness follows at once", s)


def judge_confirmation(v: Verdict, truth: Truth, s: Json, thin: Spells, lone: Spells, faults: list[float]) -> None:
    """While a block has one holder, a token can come only if another computed it before the last fault. Where the block went straight
    from many holders to one, neither chain has had the time to run ahead. The margins are for tokens on their way, and a late `serving`."""
    step_s = min(p["step"] for p in truth.peers) * truth.n / 1000
    for index, at in enumerate(s["times"]):
        if any(since + NOTICE_S <= at <= until - 1 for since, until in thin):
            example = f"token {index} at {at}".format
            v.hold("23", not meet(lone, at, at), "a token while a block had one holder", s, example)
            lost = max((t for t in faults if t <= at), default=0)
            idle = sum(b - a for a, b in clip(swarm.lacking(truth), s["asked"], lost))
            v.hold("23", (index + 1) * step_s <= lost - s["asked"] - idle, "a token that no second holder can have computed", s, example)
