"""What each session was promised: its tokens, its start, its waits, its notices, its routes and its end."""

import bisect
import re

from .limits import FIRST_S, FOREVER, NOTICE_S, REFUSALS, RESUME_S, STALE_S
from .needs import Json, Spells, is_verified, need_of, self_witnessed
from .room import cramped, why_busy
from .spells import clip, closed, minus
from .truth import Truth

POSING = ("boast", "hijack")


def story(s, lo, hi):
    """The notices of a time, briefly."""
    words = []
    for n in s["notes"]:
        if lo <= n["at"] <= hi and n["event"] not in ("waiting", "witness", "unverified"):
            word = n.get("reason", n["event"]) + (f"({n['lacks']})" if "lacks" in n else "")
            word += "[%d..%d]" % tuple(n["blocks"]) if n.get("blocks") else ""
            if not words or words[-1][1] != word:
                words.append((n["at"], word))
    words = [f"{word}@{at:.1f}" for at, word in words]
    return " ".join(words if len(words) < 13 else words[:6] + ["…"] + words[-6:]) or "no notice"


def judge_tokens(v, s):
    if s["tokens"]:
        right = s["right"]
        wrong = next((i for i, (a, b) in enumerate(zip(s["tokens"], right["tokens"] + [None])) if a != b), None)
        v.hold(
            "21" if is_verified(s) else "B1",
            wrong is None,
            "wrong token",
            s,
            lambda: f"token {wrong} of {len(s['tokens'])}",
        )
        v.hold("B2", s["via"] != "generate" or s["indices"] == list(range(len(s["tokens"]))), "indices out of order", s)
    if s["outcome"] == "done":
        right = s.get("right", {"tokens": [None], "digest": None})
        v.hold(
            "B2",
            len(s["tokens"]) == len(right["tokens"]),
            "normal end with tokens missing or added",
            s,
            lambda: f"{len(s['tokens'])} of {len(right['tokens'])}",
        )
        v.hold("1", s["digest"] == right["digest"], "wrong digest", s, lambda: f"{s['digest']}, not {right['digest']}")
        if s["via"] != "generate":
            u = s.get("usage") or {}
            cached = u.get("prompt_tokens_details", {}).get("cached_tokens", 0)
            v.hold(
                "38",
                (u.get("prompt_tokens"), u.get("completion_tokens")) == (len(s["ask"]["prompt"]), len(s["tokens"]))
                and cached <= len(s["ask"]["prompt"]),
                "usage is false",
                s,
                lambda: str(u),
            )


def judge_end(v, truth, s, client, harmed_at, asleep):
    ended, outcome = s["ended"] or truth.r["end"], s["outcome"]
    spared = (
        ended < harmed_at
        and ended >= (client["ready"] or 0)
        and (client["kind"] == "generate" or client["ready"] and s["asked"] > client["ready"])
    )
    patience = client.get("patience", 600)
    hole = next((a for a, b in minus([(0, FOREVER)], truth.held(s["host"])) if a < ended <= b), ended)
    waited = ended - (max(hole, s["asked"]) if s["via"] == "whole" else (s["times"] or [s["asked"]])[-1])
    if spared and waited > patience - 1 and not asleep:
        v.hold(
            "44",
            waited < patience + 10 or outcome == "done",
            "still waiting 10 s after --stall-timeout",
            s,
            lambda: f"{waited:.0f} s of {patience}",
            waited,
        )
    elif spared and outcome:
        failed = outcome not in ("done", "hung up") and (bool(s["tokens"]) or outcome not in REFUSALS)
        v.hold(
            "2",
            not failed,
            f"session failed with `{outcome}`",
            s,
            lambda: f"at {ended:.1f}, after {len(s['tokens'])} tokens: {s['message']}; {story(s, ended - 20, ended)}",
        )
    if s["via"] == "generate" and "exit" in s:
        v.hold(
            "46",
            s["exit"] == {"done": 0, "bad_input": 2, "busy": 3, "no_holder": 4}.get(outcome, 1),
            "wrong exit code",
            s,
            lambda: f"{s['exit']} for {outcome}",
        )
    if s.get("status", 200) != 200:
        v.hold(
            "35",
            (s["status"] == 503) == (outcome in REFUSALS + ("stopping",))
            and (s["status"] != 503 or s["retry_after"])
            or outcome == "broken off",
            "wrong status, or no Retry-After",
            s,
            lambda: f"{s['status']} {outcome}",
        )
    if s["via"] == "stream" and s.get("status") == 200:
        v.hold(
            "36",
            not s.get("done_after_error") and (outcome != "broken off" or client["ended_by"] == "kill"),
            "stream ended with no error event, or with an error and the normal end",
            s,
            lambda: f"{outcome} at {ended:.1f}",
        )
        signs = sorted([s["began"], *s["times"], *(n["at"] for n in s["notes"]), min(ended, harmed_at)])
        gaps = [
            (b - a, a)
            for x, y in zip(signs, signs[1:])
            if y - x > 4 and y <= harmed_at
            for a, b in minus([(x, y)], asleep)
            if b - a > 4 + truth.late(a, b)
        ]
        v.hold("36", not gaps, "over 4 s with no `waiting`", s, lambda: "%.1f s from %.1f" % max(gaps))


def prefill_s(truth, s):
    """What the prompt alone takes through the slowest peers."""
    return max(len(s["ask"]["prompt"]) * p["position"] + p["step"] for p in truth.peers) * truth.n / 1000


def judge_start(v, truth, s, stop, asleep, harmed_at):
    refused = not s["tokens"] and s["outcome"] in REFUSALS and s["ended"] < harmed_at
    if refused and s["ended"] - s["asked"] > truth.nodes[s["client"]].get("patience", 600) - 1:
        return
    answered = min(s["times"][0], stop) if s["tokens"] else stop
    if clip(asleep, s["asked"] - 12, answered):
        return
    waited, slack = answered - s["asked"], truth.slack_s + truth.late(s["asked"], answered)
    told = lambda: (
        f"asked at {s['asked']:.1f}, {s['outcome'] if refused else 'token' if s['tokens'] else 'nothing'} after {waited:.1f} s; {story(s, 0, answered)}"
    )
    if refused:
        v.hold("7", waited <= FIRST_S + slack + 0.7, "refused later than 30 s", s, told, waited)
        held = truth.held_for(s["host"], answered, need_of(s))
        why = lambda: f"at {answered:.1f}, when every block had been held for {held:.1f} s: {s['message']}"
        if s["outcome"] == "busy":
            # One block's hole may begin as another's ends. Nobody can know of the second at once.
            holes = [it for b in range(truth.n) for it in truth.holes(s["host"], [(0, FOREVER)], blocks=(b, b + 1))]
            hole = max([answered - a for a, b in holes if a < answered < b], default=0)
            # Beside a hole there is never ample room in all blocks, so only those that it names are looked at.
            named = re.search(r"blocks (\d+)\.\.(\d+)", s["message"])
            blocks = tuple(map(int, named.groups())) if named else (0, truth.n)
            is_ample = truth.ample(s, answered, blocks if hole else None) and truth.late(s["asked"] - 10, answered) < 0.1
            excuse = None if is_ample else why_busy(truth, s, range(*blocks))
            v.hold("6", excuse, "`busy` with ample room" if is_ample else "`busy`, and nothing was short", s, why, held)
            if excuse:
                v.excuses[f"a refusal passed, as {excuse}"] += 1
            v.hold(
                "6",
                hole < RESUME_S + slack,
                "`busy` when a block had had no holder for 10 s",
                s,
                lambda: f"at {answered:.1f}, {hole:.1f} s into a hole: {s['message']}",
                hole,
            )
        elif s["outcome"] == "no_holder":
            v.hold("6", held < STALE_S + slack, "`no_holder` with every block held", s, why, held)
        else:
            doors = [n for n in truth.nodes if (n["name"] in s["doors"] if s.get("doors") else n["kind"] == "boot")]
            open_door = s["via"] != "generate" or any(
                all(
                    truth.answers(n, s["host"], t)
                    for t in [max(0, s["asked"] - 1)] + [x for x in truth.times if s["asked"] - 1 < x <= answered]
                )
                for n in doors
            )
            v.hold("6", held < STALE_S + slack or not open_door, "`unreachable` with the swarm in reach", s, why, held)
        if s["outcome"] != "busy" and 2 < held:
            v.notes["s that holders had been back when a newcomer was told there were none"].append(held)
    if s["via"] == "whole":
        return
    if not refused and prefill_s(truth, s) < 10 and (s["outcome"] != "broken off" or s["tokens"]):
        held = max([b - a for a, b in clip(truth.held(s["host"], need_of(s)), s["asked"], answered)] + [0])
        v.hold("7", held <= FIRST_S + slack, "neither token nor refusal in 30 s with every block held", s, told, waited)
    listening = s["asked"] if s["via"] == "generate" else s["began"] if s.get("status") == 200 else answered
    for a, b in truth.holes(s["host"], [(listening, answered)], need_of(s)):
        if b - a > RESUME_S + slack:
            said = [
                n
                for n in s["notes"]
                if n["event"] == "stalled" and n["reason"] != "repairing" and n["at"] < a + RESUME_S + slack
            ]
            v.hold(
                "B4",
                bool(said),
                "a hole of over 10 s before the first token, with no stall or refusal in 10 s",
                s,
                lambda: f"hole from {a:.1f} to {b:.1f}; " + told(),
                b - a,
            )
    if waited > FIRST_S + 10 and s["via"] == "stream":
        v.hold(
            "B4",
            (s["began"] or answered) - s["asked"] < FIRST_S + 10,
            "a stream got no byte for over 40 s: no stall and no refusal",
            s,
            told,
            waited,
        )


def under(s, lo, hi, index, reason, counts=lambda notice: True):
    """The spells of a wait in which this stall was the notice in force, and one that `counts`."""
    marks = [n for n in s["notes"] if n["after"] == index and n["event"] in ("stalled", "resumed")]
    found = []
    for n, until in zip(marks, [m["at"] for m in marks[1:]] + [hi]):
        if n.get("reason") == reason and counts(n):
            found[-1:] = (
                [(found[-1][0], until)] if found and found[-1][1] == n["at"] else found[-1:] + [(n["at"], until)]
            )
    return clip(found, lo, hi)


def waits_for_room(truth: Truth, s: Json, lo: float, hi: float, index: int) -> Spells:
    """The spells of a wait in which `capacity` named blocks whose KV caches were indeed short."""
    found: Spells = []
    for blocks in {tuple(n["blocks"]) for n in s["notes"] if n.get("reason") == "capacity"}:
        for spell in under(s, lo, hi, index, "capacity", lambda n, blocks=blocks: "lacks" not in n and tuple(n["blocks"]) == blocks):
            found += cramped(truth, s, range(*blocks), *spell)
    return found


def judge_wait(v, truth, s, lo, hi, index, asleep, firsts):
    """One wait of over 3 s between two tokens, or from the last one to the end."""
    slack, host, need = truth.slack_s + truth.late(lo, hi), s["host"], need_of(s)
    never = " (and it never did resume)" if index == len(s["tokens"]) and s["outcome"] is None else ""
    told = lambda: (
        f"{len(s['ask']['prompt']) + index} positions, no token from {lo:.1f} to {hi:.1f}{never}; {story(s, lo, hi)}"
    )
    awake = minus([(lo, hi)], asleep)
    stalls = [n for n in s["notes"] if n["event"] == "stalled" and n["after"] == index]
    if awake and awake[0][1] - awake[0][0] > NOTICE_S + slack:
        first = stalls[0]["at"] if stalls else hi
        v.hold("4", first - awake[0][0] <= NOTICE_S + slack, "wait with no `stalled` within 5 s", s, told, first - lo)
    if any(b - a > RESUME_S + slack for a, b in awake):
        v.hold("B4", bool(stalls), "wait of over 10 s with no stall told", s, told, hi - lo)
    # In a story, a client's own pause gives it no more time to tell of a hole.
    on_duty = [(lo, hi)] if truth.story else awake
    for a, b in truth.holes(host, on_duty):
        if b - a > RESUME_S + slack:
            v.hold(
                "5",
                bool(clip(under(s, lo, hi, index, "no_holder"), a, a + RESUME_S + slack)),
                "hole not called `no_holder` within 10 s",
                s,
                told,
                b - a,
            )
    for a, b in under(s, lo, hi, index, "no_holder"):
        stood = max([y - x for x, y in minus(clip(truth.held(host, need), a, b), asleep)] + [0])
        v.hold("5", stood < RESUME_S + slack, "`no_holder` stood for over 10 s with every block held", s, told, stood)

    short = under(s, lo, hi, index, "capacity")
    for a, b in truth.holes(host, minus(on_duty, minus(on_duty, truth.held(host))), need):
        if b - a > RESUME_S + slack:
            said = clip(short, a, a + RESUME_S + slack) or clip(short, a, b) and clip(under(s, lo, hi, index, "no_holder"), a, a + RESUME_S)
            v.hold("23", bool(said), "a lone holder not called `capacity` within 10 s", s, told, b - a)
    routes = [n for n in s["notes"] if n["event"] in ("route", "witness")]
    for a, b in minus(clip(truth.held(host, need), lo, hi), asleep):
        v.notes["s of the longest waits with every block held"].append(b - a)
        if a > lo and (passers := newcomers(truth, firsts, s, a, b)):
            v.notes[
                "s by which a newcomer's first token came before a stalled session's, once holders were back"
            ].append(b - truth.r["sessions"][passers[0]]["times"][0])
        if b - a <= RESUME_S + slack + truth.allowance(s):
            v.checked["23" if need == 2 else "3"] += 1
            continue
        excused = clip(waits_for_room(truth, s, lo, hi, index), a, b)
        if truth.story:
            excused = [part for spell in closed(truth.story["short"]) for part in clip(excused, *spell)]
        counted = lambda x, y: sum(q - p for p, q in minus([(x, y)], excused))
        held = lambda: f"{b - a:.1f} s with every block held; " + told()
        v.hold("B3", counted(a, b) <= RESUME_S + slack, "no token for over 10 s with every block held", s, held, b - a)
        restarts = [a, b]
        for i, n in enumerate(routes):
            until = next((m["at"] for m in routes[i + 1 :] if m["event"] == n["event"]), FOREVER)
            restarts += [
                t for hop in n["chain"] for t in truth.losses(host, hop[0]) if max(a, n["at"]) <= t < min(b, until)
            ]
        restarts.sort()
        v.hold(
            "23" if need == 2 else "3",
            max(counted(x, y) for x, y in zip(restarts, restarts[1:])) <= RESUME_S + slack,
            "no token for over 10 s after the last fault in its route",
            s,
            held,
            b - a,
        )
        if excused:
            v.notes["s of waits under `capacity` where room was short"].append(b - a)
            if counted(a, b) <= RESUME_S + slack:
                v.excuses["a wait of over 10 s passed, as the KV caches were short"] += 1
        passers = newcomers(truth, firsts, s, a + 1, b - 1)
        v.hold(
            "B4",
            not passers,
            "starved for over 10 s while newcomers were let in",
            s,
            lambda: f"{len(passers)} asked and got tokens meanwhile, such as session {passers[-1]}; " + held(),
            b - a,
        )
        if not any(t < b for t, *_ in truth.r["faults"]):
            v.hold("B4", False, "starved for over 10 s with no fault at all: too many had been let in", s, held, b - a)
    spent = 0
    for a, b in short:
        start, spent = a + max(0, RESUME_S - spent), spent + b - a
        if start < b and need == 1:
            passers = newcomers(truth, firsts, s, start + slack, b - slack)
            v.hold(
                "10",
                not passers,
                "newcomers got tokens after 10 s of `capacity`",
                s,
                lambda: f"{len(passers)} did, such as session {passers[-1]}; " + told(),
                len(passers),
            )
    for n in s["notes"]:
        if (
            n["event"] == "replaying"
            and n["after"] == index
            and "left_s" in n
            and hi < (s["ended"] or 0)
            and not any(n["at"] - 1 < t < hi for t in truth.times)
        ):
            took = hi - n["at"]
            v.hold(
                "9",
                n["left_s"] <= 3 * took + 10 and took <= 3 * n["left_s"] + 10,
                "estimate off by a factor of 3 and 10 s",
                s,
                lambda: f"at {n['at']:.1f} it said {n['left_s']} s, and took {took:.1f}",
                abs(n["left_s"] - took),
            )


def newcomers(truth, firsts, s, lo, hi):
    """The sessions that both asked and got a first token in this time, and could reach the same peers."""
    found = []
    for at, i in firsts[bisect.bisect(firsts, (lo, 0)) : bisect.bisect(firsts, (hi, 0))]:
        other = truth.r["sessions"][i]
        if other["asked"] >= lo and all(
            truth.view(s["host"], t) == truth.view(other["host"], t) for t in (other["asked"], at)
        ):
            found.append(i)
    return found


def judge_notices(v, truth, s, stop, asleep):
    for n in s["notes"]:
        at, blocks = n["at"], n.get("blocks")
        if n["event"] == "liar":
            has_lied = any(lie["peer"] == n.get("peer") and lie["at"] < at for lie in truth.r.get("lies", []))
            v.hold("24", has_lied, "an honest peer was called a liar", s, lambda: f"at {at:.1f}")
        if n["event"] != "stalled" or at > stop or clip(asleep, at - 12, at):
            continue
        told = lambda: f"at {at:.1f}; {story(s, at - 15, at + 5)}"
        if n["reason"] == "no_holder":
            held = truth.held_for(s["host"], at, need_of(s), blocks)
            v.hold(
                "5",
                held < STALE_S + truth.slack_s + truth.late(at - STALE_S, at),
                "`no_holder` for blocks that have a holder",
                s,
                lambda: f"held for {held:.1f} s " + told(),
                held,
            )
            if held > 2:
                v.notes["s that holders had been back when a session was told there were none"].append(held)
        elif n["reason"] == "capacity" and "lacks" in n:
            # A dispute takes a third holder to decide. Without one, only a verified session needs a second.
            is_disputed = any(lie["at"] < at for lie in truth.r.get("lies", []))
            held = truth.held_for(s["host"], at, 3 if is_disputed else 2, blocks)
            v.hold(
                "5",
                n["lacks"] == "holder"
                and (is_disputed or is_verified(s))
                and held < STALE_S + truth.slack_s + truth.late(at - STALE_S, at),
                "a holder is said to be lacking, and none is",
                s,
                lambda: f"enough for {held:.1f} s " + told(),
                held,
            )
            v.notes["s that there had been holders enough when one was said to be lacking"].append(held)
        elif n["reason"] == "capacity":
            is_ample, is_punctual = truth.ample(s, at), truth.late(at - 10, at) < 0.1
            v.hold("5", not (is_ample and is_punctual), "`capacity` with ample room", s, told)
            if not is_ample and need_of(s) == 2 and truth.held_for(s["host"], at, 2, blocks) < STALE_S:
                v.excuses["a notice was believed, as a verified session lacked a holder, though it did not say so"] += 1
            elif not is_ample:
                v.excuses["a notice was believed, as room or compute was not surely ample"] += 1
            elif not is_punctual:
                v.excuses["a notice was believed, as the machine was late"] += 1
        else:
            v.hold("5", n["reason"] == "repairing" and not blocks, "malformed stall", s, lambda: str(n))


def judge_routes(v, truth, s, asleep):
    chains = [n for n in s["notes"] if n["event"] in ("route", "witness")]
    routes = [n for n in chains if n["event"] == "route"]
    if s["tokens"]:
        v.hold("12", bool(routes) and routes[0]["after"] == 0, "a token before any route", s)
    # A client cannot know that a stranger who has granted it a replica holds nothing.
    posers = [intruder["peer"] for intruder in truth.r.get("intruders", []) if intruder["attack"] in POSING]
    for n in chains:
        edges = [0] + [x for hop in n["chain"] for x in hop[1:]] + [truth.n]
        held = all(
            any(t0 <= n["at"] + 1 and lo <= a < b <= hi for p in truth.by_id[peer] for t0, _, lo, hi in p["spans"])
            for peer, a, b in n["chain"]
            if peer not in posers
        )
        is_chain = edges[::2] == edges[1::2] if n["event"] == "route" else edges == sorted(edges)
        v.hold("12", is_chain and held, "a route that is not a whole chain of holders", s, lambda: str(n))
    if need_of(s) == 2:
        for i, n in enumerate(chains):
            if n["event"] == "route" and (i + 1 < len(chains) or s["outcome"] == "done"):
                witness = chains[i + 1] if i + 1 < len(chains) and chains[i + 1]["event"] == "witness" else None
                v.hold(
                    "22",
                    witness and not self_witnessed(n, witness),
                    "no witness, or one that shares a peer with its hop",
                    s,
                    lambda: f"at {n['at']:.1f}",
                )
        for a, b in clip(truth.lone(s["host"]), s["asked"], FOREVER):
            got = [t for t in s["times"] if a + 2 < t < b - 0.2]
            if (
                s["times"]
                and a < s["times"][-1]
                and not any(p["ended_by"] == "term" and a - 15 < p["ended"] < b for p in truth.peers)
            ):
                v.hold(
                    "23",
                    len(got) <= 5 or bool(clip(asleep, a, b)),
                    "tokens from a lone holder",
                    s,
                    lambda: f"{len(got)} from {a:.1f} to {b:.1f}",
                )
    # A token needs one pass through every hop after the token before it was picked, and a peer must first have computed all positions before it.
    for n, until in zip(routes, [m["after"] for m in routes[1:]] + [len(s["tokens"])]):
        times = s["times"][n["after"] : until]
        for peer, a, b in n["chain"] if times else ():
            runs = truth.by_id[peer]
            gone = max((p["exited"] or FOREVER for p in runs if p["started"] <= times[-1]), default=FOREVER)
            after = (
                [t for t in times if t > gone + 1 + truth.late(gone, t)]
                if gone < times[-1]
                and not any(c["t0"] < times[-1] and (c["t1"] or FOREVER) > gone - 5 for c in truth.r["cuts"])
                and not clip(asleep, gone - 5, times[-1])
                else []
            )
            v.hold(
                "12",
                len(after) <= 1 + 5 * (need_of(s) == 2),
                "tokens under a route with a dead peer",
                s,
                lambda: f"{len(after)} tokens up to {after[-1]:.1f}; the peer ended at {gone:.1f}",
                len(after),
            )
            run = next((p for p in reversed(runs) if p["ready"] is not None and p["started"] <= times[0]), None)
            if run and len(runs) == 1:
                soonest = (
                    run["ready"] - 0.3 + (len(s["ask"]["prompt"]) + n["after"]) * run["position"] * (b - a) / 1000 * 0.9
                )
                v.hold(
                    "12",
                    times[0] >= soonest,
                    "a token under a route that could not yet have computed it",
                    s,
                    lambda: (
                        f"at {times[0]:.1f}, and {run['name']} needed until {soonest:.1f}; {story(s, times[0] - 10, times[0] + 10)}"
                    ),
                    soonest - times[0],
                )
    # Stragglers: a session that meets a slow peer should have left it 30 s later.
    for p in truth.peers:
        for a, b in closed(p["slow"]):
            start = max(a, routes[0]["at"]) if routes else FOREVER
            if start + 30 < min(b, s["ended"] or truth.r["end"]):
                met = [m for m in routes if m["at"] <= start][-1:] + [m for m in routes if start < m["at"] < start + 30]
                through = [any(hop[0] == p["peer"] for hop in m["chain"]) for m in met]
                if through[0] and truth.ample(s, start + 15):
                    v.hold(
                        "14",
                        not all(through),
                        "still on a peer that has been 10 times slower for 30 s",
                        s,
                        lambda: (
                            f"{p['name']}, from {start:.1f}; {len([t for t in s['times'] if start < t < start + 30])} tokens in those 30 s"
                        ),
                    )
