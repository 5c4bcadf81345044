"""Verifying by default: each block of each token has a witness, or the answer names it, and then it had no second holder."""

from collections import defaultdict
from itertools import pairwise
from math import ceil

from verdict import Verdict

from .limits import ADVERT_S, AWAY_S, FOREVER, MOST_LATE_TOKENS, SLACK_S, STALE_S, UNNOTICED_S
from .needs import Json, blocks_in, is_verified, notices, self_witnessed, unverified
from .truth import Truth


def judge_verifying(v: Verdict, truth: Truth, s: Json) -> None:
    if s.get("by_default"):
        judge_witnesses(v, s)
        judge_telling(v, truth, s)
        judge_fallback(v, truth, s)
        judge_survivors(v, truth, s)
    elif is_verified(s):
        judge_witnesses(v, s)
        v.hold("86", not unverified(s), "a session that asked to be verified fell back", s)
    elif s["tokens"] and s["via"] != "whole":
        v.hold("87", not notices(s, "witness"), "a witness, although verifying is off", s)


def judge_witnesses(v: Verdict, s: Json) -> None:
    """The chains that were in force at a token are the last before it. A peer that has left them may have confirmed some more."""
    confirms_until: dict[int, dict[str, int]] = defaultdict(dict)
    witnessed_until: dict[int, int] = {}
    chains = notices(s, "route", "witness")
    for index, end in pairwise([*sorted({n["after"] for n in chains if n["after"] < len(s["tokens"])}), len(s["tokens"])]):
        last = {n["event"]: n for n in s["notes"] if n["after"] <= index}
        for peer, lo, hi in (hop for n in chains if n["after"] == index for hop in n["chain"]):
            for block in range(lo, hi):
                confirms_until[block][peer] = end + MOST_LATE_TOKENS
        shown = blocks_in(hop[1:] for n in notices(s, "witness") if n["after"] == index for hop in n["chain"])
        witnessed_until |= dict.fromkeys(shown, end + MOST_LATE_TOKENS)
        route, witness = last["route"], last.get("witness", {"chain": [], "after": None})
        blocks = blocks_in(hop[1:] for hop in route["chain"]) - blocks_in(last.get("unverified", {}).get("blocks", []))
        have_two = all(sum(end <= until for until in confirms_until[block].values()) >= 2 for block in blocks)
        have_witnesses = have_two and all(end <= witnessed_until.get(block, 0) for block in blocks)
        is_confirmed = witness["after"] == index and have_witnesses and not blocks & self_witnessed(route, witness)
        v.hold("84", not blocks or is_confirmed, "blocks that were not named had no witness of their own", s, f"token {index}".format)


def judge_telling(v: Verdict, truth: Truth, s: Json) -> None:
    told, named = [blocks_in(n["blocks"]) for n in notices(s, "unverified")], unverified(s)
    v.hold("85", all(a <= b for a, b in pairwise(told)), "a later notice left out unverified blocks", s)
    if s["tokens"]:
        alone = {b for b in range(truth.n) if len(served(truth, b, s["asked"], s["times"][-1])) < 2}
        v.hold("85", alone <= named, "blocks that had one holder were not named", s, lambda: str(sorted(alone - named)))
    if s["outcome"] == "done" and s["via"] != "generate":
        field, header = blocks_in(s.get("unverified_field", [])), blocks_in(s.get("unverified_header", []))
        agree = header == field if s["via"] == "whole" else header <= field == frozenset().union(*told)
        v.hold("85", agree, "notices, field and header name different blocks", s, lambda: f"{told}, {field}, {header}")
    if s["outcome"] == "no_holder" and not s["tokens"]:
        at = s["ended"]
        sole = frozenset(b for b in range(truth.n) if len(may_count(truth, b, s["asked"] - STALE_S, at)) < 2)
        held = truth.held_for(s["host"], at, sole)
        is_true = held < STALE_S + truth.slack_s + truth.late(s["asked"], at)
        v.hold("85", is_true or not sole, "refused for want of a second holder that the swarm does not have", s, lambda: f"at {at:.1f}")


def judge_fallback(v: Verdict, truth: Truth, s: Json) -> None:
    """A block stays unverified, so only the time of its first naming counts. An answer that is not streamed does not give that time."""
    for block in unverified(s):
        naming = next((n for n in notices(s, "unverified") if block in blocks_in(n["blocks"])), None)
        spells = [(t, t) for t in moments(s, naming)] if naming else [(s["asked"], s["ended"])]
        is_true = any(len(present(truth, s, block, *spell)) < 2 for spell in spells)
        v.hold("86", is_true, "a block that has a second holder was served unverified", s, f"block {block} at {spells[0][1]:.1f}".format)


def judge_survivors(v: Verdict, truth: Truth, s: Json) -> None:
    """A block's survivor computes it alone in the first chains after its naming. It must be undisputed, and all other holders away."""
    for block in unverified(s):
        notes = notices(s, "unverified", "route", "witness")
        notes = notes[next((i for i, n in enumerate(notes) if block in blocks_in(n.get("blocks", []))), len(notes)) :]
        chains = first_chains(notes)
        survivors = {peer for n in chains for peer, *span in n["chain"] if block in range(*span)}
        if len(survivors) != 1:
            continue
        at = notes[0]["at"]
        lo, hi = at - STALE_S - truth.late(at - STALE_S, at), max(at, chains[0]["at"])
        if truth.view(s["host"], at)[block] != truth.view(s["host"], hi)[block]:
            # These chains answer a later fault.
            continue
        others, example = must_count(truth, block, lo, hi) - survivors, f"block {block} at {at:.1f}".format
        are_away = any(present(truth, s, block, t, t + hi - at) <= survivors for t in moments(s, notes[0]))
        # Its survivor may have just fallen silent, unknown to the client. Then these chains answer that fault.
        silent = just_silent(truth, s["host"], block, at)
        are_away = are_away or any(present(truth, s, block, at, at) == {it} and it not in disputed(truth, s, at) for it in silent)
        v.hold("86", are_away, "a fallback that left out a holder which was not away", s, example)
        v.hold("86", not (others and survivors & disputed(truth, s, at)), "a fallback on a holder that had lied or been in a dispute", s, example)


def just_silent(truth: Truth, host: str, block: int, at: float) -> set[str]:
    """The holders that still run, and that this machine reached a moment before but no longer does."""
    before, now = ({it["peer"] for it in truth.view(host, t)[block]} for t in (at - UNNOTICED_S, at))
    return (before - now) & served(truth, block, at, at)


def moments(s: Json, notice: Json) -> list[float]:
    """When its client can have given a notice, the latest first. A gateway keeps notices back until the stream begins."""
    at = notice["at"]
    if s["via"] != "stream" or notice["after"] or at > s["began"] + SLACK_S:
        return [at]
    return [at, *reversed(range(ceil(s["asked"]), ceil(at))), s["asked"]]


def present(truth: Truth, s: Json, block: int, start: float, hi: float) -> set[str]:
    """The holders that its client had to count on from `start` to `hi`."""
    lo = start - STALE_S - truth.late(start - STALE_S, start)
    return {it for it in must_count(truth, block, lo, hi) if not was_away(truth, s["host"], it, block, lo, hi)}


def first_chains(notes: list[Json]) -> list[Json]:
    """The first route, and its witness if it has one."""
    for i, n in enumerate(notes):
        if n["event"] == "route":
            return [n, *(it for it in notes[i + 1 : i + 2] if it["event"] == "witness")]
    return []


def disputed(truth: Truth, s: Json, at: float) -> set[str]:
    """The peers that its client had cause to doubt: by this session, or by another in the last ADVERT_S."""
    found, slack = set(), truth.slack_s + truth.late(at - STALE_S, at)
    for other in (it for it in truth.r["sessions"] if it["client"] == s["client"]):
        lo, hi = (0, at) if other is s else (at - ADVERT_S + STALE_S, at - slack)
        for n in (n for n in other["notes"] if lo <= n["at"] < hi):
            if n["event"] == "liar":
                found.add(n.get("peer"))
            elif n.get("lacks") == "holder":
                found |= parties(truth, other, n["at"])
    return found


def parties(truth: Truth, s: Json, at: float) -> set[str]:
    """No notice tells of a dispute. A session is in one if it lacks a holder though both chains answer. These are its peers that had lied."""
    chains = {n["event"]: n["chain"] for n in notices(s, "route", "witness") if n["at"] <= at}
    hops = [hop for chain in chains.values() for hop in chain]
    times = [max(0, at - STALE_S), *(t for t in truth.times if at - STALE_S < t <= at)]
    if len(chains) < 2 or not all(any(p["peer"] == peer for p in truth.view(s["host"], t)[lo]) for peer, lo, _ in hops for t in times):
        return set()
    return {hop[0] for hop in hops} & {lie["peer"] for lie in truth.r.get("lies", []) if lie["at"] < at}


def was_away(truth: Truth, host: str, peer: str, block: int, lo: float, hi: float) -> bool:
    """Whether at some time in between it had not served the block within this machine's reach for AWAY_S.

    Time in which it served, and the machine reached no holder at all, is that machine's own cut and does not count.
    """
    seen = 0.0
    for t, after in pairwise([*(t for t in truth.times if t < hi), hi]):
        reached = {p["peer"] for p in truth.view(host, t)[block]}
        if peer in (reached or served(truth, block, t, t) & served(truth, block, after, after)):
            seen = after
        elif after >= lo and after - seen >= AWAY_S:
            return True
    return False


def served(truth: Truth, block: int, lo: float, hi: float) -> set[str]:
    """The peers that can have computed it at some time in between."""
    return {p["peer"] for p, since, until in holdings(truth, block) if since - 1 <= hi and lo <= min(until, p["exited"] or FOREVER)}


def may_count(truth: Truth, block: int, lo: float, hi: float) -> set[str]:
    """Those, and the peers that went without a word."""
    return served(truth, block, lo, hi) | {p["peer"] for p, since, _ in holdings(truth, block) if since <= hi and p["ended_by"] == "kill"}


def must_count(truth: Truth, block: int, lo: float, hi: float) -> set[str]:
    """The peers that held it at `lo`, and had neither taken their leave nor been dead for long at `hi`."""
    return {p["peer"] for p, since, until in holdings(truth, block) if since <= lo and hi < min(until, last_word(truth, p, block))}


def last_word(truth: Truth, p: Json, block: int) -> float:
    """Until when this run of a holder counts. If it was killed, a later run of the same identity may take its leave, or other blocks."""
    if p["ended_by"] != "kill":
        return float(p["ended"] or FOREVER)
    later = [run for run in truth.by_id[p["peer"]] if run["started"] > p["started"]]
    ends = [p["ended"] + ADVERT_S] + [run["ended"] for run in later if run["ended_by"] == "term"]
    # It names them a moment before it serves them.
    return float(min(ends + [since - 1 for run in later for since, _, lo, hi in run["spans"] if not lo <= block < hi]))


def holdings(truth: Truth, block: int) -> list[tuple[Json, float, float]]:
    return [(p, since, until or FOREVER) for p in truth.peers for since, until, lo, hi in p["spans"] if lo <= block < hi]


def judge_blame(v: Verdict, truth: Truth, s: Json) -> None:
    """A wrong answer is a known issue only if a route named a liar once it lied, or if an earlier turn left its KV cache."""
    lies = truth.r.get("lies", [])
    if lies and s["tokens"] and not is_verified(s) and not s.get("follows"):
        routes = [*notices(s, "route"), {"at": s["ended"] or FOREVER}]
        named = [(hop[0], after["at"]) for route, after in pairwise(routes) for hop in route["chain"]]
        was_shown = s["via"] == "whole" or any(lie["peer"] == peer and lie["at"] < until for lie in lies for peer, until in named)
        is_right = s["tokens"] == s["right"]["tokens"][: len(s["tokens"])] and s["digest"] in (None, s["right"]["digest"])
        v.hold("83", is_right or was_shown, "a wrong answer, and no route had named a liar", s)
