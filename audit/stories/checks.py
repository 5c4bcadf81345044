"""One check a promise. Each yields (the line of the record at fault, what is wrong)."""

import bisect
import collections
import itertools
import json
import os

from .record import events
from .truth import overlaps

RESUME_S = 10
NOTICE_S = 5
ANSWER_S = 30
# `waiting` is due after 3 s of silence; the rest is for its way to us.
SILENCE_S = 4
# The documents give no figure for how long `status` may list a dead peer.
FORGET_S = 30
# Nor for how good the estimate of a replay is. It may be out by this factor, and by 10 s besides.
ESTIMATE_FACTOR = 3
# A prompt that alone takes this long through idle peers cannot be held to the 10 s or the 30 s (SCENARIOS.md's
# `resume_s` and `first_token_s`). It gets that time on top, for each long prompt that it may queue behind.
LONG_PREFILL_S = 10
# After which a node gives up a dial.
DIAL_S = 5
EXIT_CODES = {"done": 0, "bad_input": 2, "busy": 3, "no_holder": 4}


def waits(truth, session):
    """The times from each token to the next, and from the last to the end."""
    return itertools.pairwise([token["t"] for token in events(session, "token")] + [truth.ended(session)])


def long_waits(truth, limit_s):
    return ((s, start, end) for s in truth.sessions for start, end in waits(truth, s) if end - start > limit_s)


def spells_under(truth, session, reason):
    changes = events(session, "stalled", "resumed", "token") + [{"t": truth.ended(session)}]
    return [(a["t"], b["t"]) for a, b in itertools.pairwise(changes) if a.get("reason") == reason]


def hops(truth, session, kind="route"):
    """Each peer of each route, or witness, and from when until when that chain was in force."""
    chains = events(session, kind) + [{"t": truth.ended(session)}]
    return [(hop[0], chain["t"], after["t"]) for chain, after in itertools.pairwise(chains) for hop in chain["chain"]]


def longest_outside(spells, start, end):
    longest = 0
    for since, until in sorted(spells) + [(end, end)]:
        longest = max(longest, min(since, end) - start)
        start = max(start, until)
    return longest


def allowance(truth, session):
    if truth.prefill_s(session) < LONG_PREFILL_S:
        return 0
    beside = [s for s in truth.sessions if s["t"] <= truth.ended(session) and session["t"] <= truth.ended(s)]
    return sum(cost for cost in map(truth.prefill_s, beside) if cost >= LONG_PREFILL_S)


def first_answer(truth, session):
    return min([event["t"] for event in events(session, "token", "error")] + [truth.ended(session)])


def with_reusable_positions(truth, only_verified=False):
    """Each session, and how much of its prompt others of its gateway and API key can have computed before it."""
    scopes = collections.defaultdict(list)
    for session in (s for s in truth.sessions if s["verify"] or not only_verified):
        scopes[(session["door"], session["key"]) if "key" in session else session["id"]].append(session)
    for scope in scopes.values():
        texts = [(s, truth.prompt(s) + truth.answers[s["id"]]["tokens"]) for s in scope]
        for session in scope:
            prompt, answered = truth.prompt(session), first_answer(truth, session)
            alike = [text for s, text in texts if s is not session and s["t"] < answered and text[0] == prompt[0]]
            yield session, max((len(os.path.commonprefix([prompt, text])) for text in alike), default=0)


def cached_tokens(session):
    return session.get("usage", {}).get("prompt_tokens_details", {}).get("cached_tokens", 0)


def capacity_is_short(truth, session, stall, since):
    """Names the case, of three, in which `capacity` is true although the swarm as a whole has room. Else None."""
    blocks, t = range(*stall["blocks"]), stall["t"]
    # INTERFACE.md: the client itself was held up, and names all blocks.
    if len(blocks) == truth.world.blocks and overlaps(truth.spells(session["door"], "paused"), since, t):
        return "the client was held up"
    # A lone holder is busy with replays, which take it seconds where positions cost time.
    lone = {peer for block in blocks for held in truth.holders(block, since, t) if len(held) == 1 for peer in held}
    if truth.world.position_ms and lone and any(is_replaying(other, lone, t) for other in truth.sessions):
        return "a lone holder was replaying"
    # VERIFIED.md: a block has under two holders, or only such as have been in the same one of the two chains.
    sides = [peers_of(*(e for e in events(session, kind) if e["t"] <= t)) for kind in ("route", "witness")]
    if session["verify"] and any(
        len(holders) < 2 or any(holders <= side for side in sides)
        for block in blocks
        for holders in truth.holders(block, since, t)
    ):
        return "a verified session lacked a holder for one chain"
    return None


def is_replaying(session, peers, t):
    """It has had tokens, but none since it lately got a route through one of these peers."""
    past = [event for event in events(session, "token", "route") if event["t"] <= t]
    if not any(event["event"] == "token" for event in past):
        return False
    return past[-1]["event"] == "route" and t - past[-1]["t"] < RESUME_S and bool(peers_of(past[-1]) & peers)


def peers_of(*chains):
    return {hop[0] for event in chains for hop in event["chain"]}


def exact(truth):
    for session in truth.sessions:
        answer = truth.answers[session["id"]]
        tokens = [token["id"] for token in events(session, "token")]
        if tokens != answer["tokens"][: len(tokens)]:
            yield session, "its tokens are not the reference's"
        for done in events(session, "done"):
            if (tokens, done["digest"]) != (answer["tokens"], answer["digest"]):
                yield session, f"done after {len(tokens)} tokens with digest {done['digest']}, not {answer['digest']}"


def in_order(truth):
    """The API sends no indices: there `exact` shows a gap or a repeat."""
    for session in truth.sessions:
        if any(token.get("index", place) != place for place, token in enumerate(events(session, "token"))):
            yield session, "its indices do not count from 0"


def survives(truth):
    for session in truth.sessions:
        tokens = events(session, "token")
        out_of_patience = tokens and truth.ended(session) - tokens[-1]["t"] >= session.get("patience", 600)
        gave_up = events(session, "error") and (not tokens or out_of_patience)
        if not (events(session, "done", "hung_up") or gave_up or truth.lost_its_gateway(session)):
            yield session, f"never finished; its last events: {session['events'][-2:]}"


def resumes_in_time(truth):
    for session, start, end in long_waits(truth, RESUME_S):
        excused = truth.uncovered(session) + truth.spells(session["door"], "paused", "cut")
        excused += [(t, t) for peer, a, b in hops(truth, session) for t in truth.faults[peer] if a <= t <= b]
        limit, unexcused = RESUME_S + allowance(truth, session), longest_outside(excused, start, end)
        if overlaps(spells_under(truth, session, "capacity"), start, end):
            excused += truth.short
        if (longest := longest_outside(excused, start, end)) > limit:
            yield session, f"no token from {start} to {end}, {longest:.1f} s of it with every block held"
        elif unexcused > limit:
            truth.excuses["a wait of over 10 s passed, as the KV caches were short"] += 1


def stalls_are_told(truth):
    for session, start, end in long_waits(truth, NOTICE_S):
        if overlaps(truth.spells(session["door"], "paused"), start, start + NOTICE_S):
            continue
        if not any(start <= notice["t"] <= start + NOTICE_S for notice in events(session, "stalled")):
            yield session, f"no token from {start} to {end}, and no notice in the first {NOTICE_S} s"


def holes_are_told(truth):
    for session, start, end in long_waits(truth, RESUME_S):
        duties = [(hole, ["no_holder"]) for hole in truth.holes]
        duties += [(spell, ["no_holder", "capacity"]) for spell in truth.thin if session["verify"]]
        for (since, until), reasons in duties:
            due = max(start, since) + RESUME_S
            told = [spell for reason in reasons for spell in spells_under(truth, session, reason)]
            if due < min(end, until) and not overlaps(told, since, due):
                yield session, f"had not said {' or '.join(reasons)} at {due:.1f}, in a hole since {since}"


def reasons_are_true(truth):
    """A reason may be 5 s old. A shortage may last while those who waited for room are repaired."""
    for session in truth.sessions:
        apart = truth.spells(session["door"], "cut")
        for event in events(session, "stalled", "error"):
            reason, t = event.get("reason") or event["code"], event["t"]
            since = (t if event["event"] == "stalled" else session["t"]) - NOTICE_S
            if reason == "no_holder":
                blocks = range(*event.get("blocks", (0, truth.world.blocks)))
                holes_at = truth.thin_at if session["verify"] and event["event"] == "error" else truth.holes_at
                true = any(overlaps(holes_at[block], since, t) for block in blocks)
                # A stall has no word for being cut off, but a refusal has.
                true |= event["event"] == "stalled" and overlaps(apart, since, t)
            elif reason == "capacity" and "lacks" in event:
                is_thin = any(overlaps(truth.thin_at[block], since, t) for block in range(*event["blocks"]))
                true = session["verify"] and event["lacks"] == "holder" and (is_thin or overlaps(apart, since, t))
            elif reason in ("busy", "capacity"):
                true = overlaps(truth.tight, t - RESUME_S, t)
                if reason == "capacity":
                    excuse = "the story left little room" if true else capacity_is_short(truth, session, event, since)
                    if true := excuse is not None:
                        truth.excuses[f"a notice was believed, as {excuse}"] += 1
            elif reason == "unreachable" and "join" in session:
                away = [truth.spells(node, "down", "starting", "leaving", "paused", "cut") for node in session["join"]]
                true = all(overlaps(spells, session["t"], t) for spells in away)
            else:
                true = reason == "repairing" or reason == "unreachable" and overlaps(apart + truth.dark, since, t)
            if not true:
                yield session, f"untrue: {event}"


def answers_in_time(truth):
    for session in truth.sessions:
        answered = first_answer(truth, session)
        if answered - session["t"] > ANSWER_S + allowance(truth, session):
            yield session, f"neither token nor refusal until {answered}"
        elif answered - session["t"] > ANSWER_S and not events(session, "token") and events(session, "error"):
            yield session, f"refused after {answered - session['t']:.1f} s"


def progress_is_told(truth):
    """SCENARIOS.md asks for it from 30 s on, and INTERFACE.md all through a long prompt's prefill."""
    for session in truth.sessions:
        answered, reports = first_answer(truth, session), events(session, "progress")
        since = min([session["t"] + ANSWER_S, answered] + [report["t"] for report in reports])
        notices = [event["t"] for event in events(session, "progress", "stalled") if since < event["t"] < answered]
        for before, after in itertools.pairwise([since, *notices, answered]):
            if longest_outside(truth.spells(session["door"], "paused"), before, after) > NOTICE_S:
                yield session, f"no progress and no stall from {before} to {after}"
        total, done = len(truth.prompt(session)), [report["done"] for report in reports]
        if done != sorted(done) or any(r["total"] != total or r["done"] > total or r["t"] > answered for r in reports):
            yield session, f"progress that falls, comes late or is not out of {total}: {done}"


def replays_are_told(truth):
    """A replay cannot be seen from outside. But a session whose context takes seconds on any hop, and that stays
    stalled on a new and sound route, is in one."""
    for session in truth.sessions:
        is_stalled, context = False, len(truth.prompt(session))
        for event in session["events"]:
            is_stalled = {"stalled": True, "resumed": False, "token": False}.get(event["event"], is_stalled)
            context += event["event"] == "token"
            if event["event"] == "replaying":
                if not (is_stalled and event["done"] <= event["total"] <= context and event["left_s"] >= 0):
                    yield session, f"outside a stall, or not out of its {context} positions: {event}"
        if truth.prefill_s(session) >= LONG_PREFILL_S:
            for start, end in stalls_on_new_routes(truth, session):
                reports = [event["t"] for event in events(session, "replaying") if start < event["t"] < end]
                for before, after in itertools.pairwise([start, *reports, end]):
                    if after - before > NOTICE_S:
                        yield session, f"no word of its replay from {before} to {after}"


def stalls_on_new_routes(truth, session):
    """After its first token: from a route to the next route, token or fault in it, for as long as it was stalled."""
    changes = events(session, "route", "token") + [{"t": truth.ended(session)}]
    stalls = [spell for reason in ("repairing", "capacity") for spell in spells_under(truth, session, reason)]
    for route, after in itertools.pairwise(changes):
        if "chain" in route and route["t"] > first_answer(truth, session):
            faults = [t for peer in peers_of(route) for t in truth.faults[peer] if t > route["t"]]
            end = min([after["t"], *faults])
            if starts := [max(since, route["t"]) for since, until in stalls if route["t"] < until and since < end]:
                yield min(starts), end


def estimates_are_near(truth):
    """Only where nothing else failed before the next token."""
    faults = [(t, t) for times in truth.faults.values() for t in times]
    for session in truth.sessions:
        for report in events(session, "replaying"):
            end = next((token["t"] for token in events(session, "token") if token["t"] >= report["t"]), None)
            if end and not overlaps(faults + truth.uncovered(session), report["t"], end):
                least, most = sorted([report["left_s"], end - report["t"]])
                if most > ESTIMATE_FACTOR * least + RESUME_S:
                    yield session, f"{report['left_s']} s were said to be left at {report['t']}, until {end}"


def usage_is_true(truth):
    """Also the first way in which one caller could learn another's prompt."""
    for session, confirmed in with_reusable_positions(truth, only_verified=True):
        if cached_tokens(session) > confirmed:
            yield session, "a verified session started from an ordinary one's KV cache"
    for session, reusable in with_reusable_positions(truth):
        if cached_tokens(session) > reusable:
            yield session, f"{cached_tokens(session)} cached tokens, where its gateway and key had sent {reusable}"
        if events(session, "[DONE]"):
            counts = [session.get("usage", {}).get(name) for name in ("prompt_tokens", "completion_tokens")]
            if counts != [len(truth.prompt(session)), len(events(session, "token"))]:
                yield session, f"usage counts {counts}"


def timing_tells_nothing(truth):
    """The second way. A chain's longest hop must spend its emulated delay on each position that is new to a key."""
    for session, reusable in with_reusable_positions(truth):
        if events(session, "token") and events(session, "route"):
            blocks = min(max(end - start for _, start, end in route["chain"]) for route in events(session, "route"))
            least = (len(truth.prompt(session)) - reusable) * blocks * truth.world.position_ms / 1000
            if (took := first_answer(truth, session) - session["t"]) < least:
                yield session, f"a first token after {took:.2f} s, though its prefill takes {least:.2f} s"


def formats_are_kept(truth):
    """Judged without the reference, which shares the gateway's grammar. Every schema here is a closed, flat object."""
    kinds = {"string": str, "integer": int, "boolean": bool}
    for session in truth.sessions:
        schema = session["request"].get("response_format", {}).get("json_schema", {}).get("schema")
        if schema and any(done["finish_reason"] == "stop" for done in events(session, "done")):
            try:
                found = {name: type(value) for name, value in json.loads(session["text"]).items()}
            except (ValueError, AttributeError):
                found = None
            if found != {name: kinds[field["type"]] for name, field in schema["properties"].items()}:
                yield session, f"does not follow its schema: {session['text']!r}"


def old_sessions_first(truth):
    """No refusal could help a verified session while it lacks a second holder."""
    admitted = sorted((s["t"], token["t"], s["id"]) for s in truth.sessions for token in events(s, "token")[:1])
    for session, start, end in long_waits(truth, RESUME_S):
        patience = RESUME_S
        helpless = truth.thin if session["verify"] else []
        for since, until in spells_under(truth, session, "capacity"):
            if start <= since < end:
                starving_from, patience = since + patience, max(0, patience - (until - since))
                later = admitted[bisect.bisect(admitted, (starving_from,)) :]
                if newcomers := [id for t, first, id in later if first < until and not overlaps(helpless, t, t)]:
                    yield session, f"starved from {starving_from:.1f} to {until}, while {newcomers[:5]} were let in"


def leavers_hand_over(truth):
    gone = {}
    for told in truth.record.all("node"):
        if told["state"] == "leaving":
            gone[told["peer"]] = min(t for t in truth.faults[told["peer"]] if t >= told["t"])
    for session in truth.sessions:
        for peer, since, until in hops(truth, session) + hops(truth, session, "witness"):
            if peer in gone and since < gone[peer] < until:
                yield session, f"still on {peer}, which was told to leave, when that exited at {gone[peer]}"


def moves_leave_no_hole(truth):
    faults = [(t, t) for times in truth.faults.values() for t in times]
    hole_starts = {since for holes in truth.holes_at for since, _ in holes[1:]}
    for line in truth.record.all("node"):
        if line["t"] in hole_starts and not overlaps(faults, line["t"] - 2, line["t"]):
            yield line, f"{line['node']} left a block without a holder"


def interface_holds(truth):
    for session in truth.sessions:
        for route in events(session, "route", "witness"):
            edges = [0, *(edge for hop in route["chain"] for edge in hop[1:]), truth.world.blocks]
            if edges[::2] != edges[1::2]:
                yield session, f"a chain that does not tile the model: {route}"
        for before, after in itertools.pairwise(events(session, "stalled", "resumed", "token")):
            if (before["event"], after["event"]) == ("stalled", "token"):
                yield session, f"a token at {after['t']} with no `resumed`"
        endings = [event.get("code", event["event"]) for event in events(session, "done", "error", "[DONE]")]
        if "exit" in session and [session["exit"]] != [EXIT_CODES.get(ending, 1) for ending in endings]:
            yield session, f"exit code {session['exit']} after {endings}"
        if "status" in session and not truth.lost_its_gateway(session):
            if session["status"] != 200 and not (session["status"] == 503 and session["retry_after"]):
                yield session, f"status {session['status']}, Retry-After {session['retry_after']}"
            if {"done", "[DONE]"} & set(endings) and endings != ["done", "[DONE]"]:
                yield session, f"a stream that ends with {endings}"
            if any(done["seed"] != session["request"]["seed"] for done in events(session, "done")):
                yield session, "another seed than was sent"


def streams_stay_alive(truth):
    for session in truth.sessions:
        if session.get("status") == 200:
            paused = truth.spells(session["door"], "paused")
            for before, after in itertools.pairwise(session["events"]):
                if longest_outside(paused, before["t"], after["t"]) > SILENCE_S:
                    yield session, f"silent from {before['t']} to {after['t']}"


def may_give_up(truth, start, end):
    """A node with nothing on its disk may, unless one that it joins by answers all through its first second, or later for a whole dial."""
    first_second = min(start["t"] + 1, end["t"])
    could_join = any(
        since <= start["t"] and first_second <= until or min(until, end["t"]) - max(since, start["t"]) >= DIAL_S
        for door in start["doors"]
        for since, until in truth.spells(door, "up")
    )
    return end["locked_out"] and start["disk"] != "old" and not could_join


def nodes_behave(truth):
    starts = {}
    for line in truth.record.all("node"):
        if "doors" in line:
            starts[line["node"]] = line
        if line.get("unasked") and not may_give_up(truth, starts[line["node"]], line):
            yield line, f"{line['node']} exited by itself with {line['exit']}"
    known = {}
    for line in truth.record.all("identity"):
        if (known.get(line["node"]) == line["peer"]) != (line["disk"] == "old"):
            yield line, f"{line['node']} has the wrong identity for its {line['disk']} disk"
        known[line["node"]] = line["peer"]


def comes_to_rest(truth):
    for rest in truth.record.all("rest"):
        if holding := {node: count for node, count in rest["still_open"].items() if count}:
            yield rest, f"sessions that have ended are still held: {holding}"
        listed = {peer["peer"]: peer["blocks"] for peer in rest["status"].get("peers", [])}
        if missing := [peer for peer, blocks in rest["serving"].items() if listed.get(peer) != blocks]:
            yield rest, f"status lacks {len(missing)} serving peers, such as {missing[0]}"


def chains_are_apart(truth):
    """Only `relay generate` promises to tell of the witness."""
    for session in truth.sessions:
        if truth.world.few_holders:
            told = itertools.pairwise(events(session, "route", "witness"))
            pairs = [([a], [b]) for a, b in told if (a["event"], b["event"]) == ("route", "witness")]
        else:
            pairs = [(events(session, "route"), events(session, "witness"))]
        for routes, witnesses in pairs:
            if both := peers_of(*routes) & peers_of(*witnesses):
                yield session, f"{sorted(both)} had a part in both chains"
        if session["verify"] and session["door"] == "generate":
            kinds = [event["event"] for event in session["events"]]
            if any(kind == "route" and after != "witness" for kind, after in itertools.pairwise(kinds)):
                yield session, "a route that no witness follows"


def lone_holders_confirm_nothing(truth):
    """Where a block goes straight from many holders to one, neither chain has had the time to run ahead."""
    for since, until in truth.lone:
        for session in truth.sessions:
            if session["verify"] and any(since + NOTICE_S < e["t"] < until - 1 for e in events(session, "token")):
                yield session, f"a token while some block had one holder, from {since} to {until}"


def tokens_are_confirmed(truth):
    """While a block has one holder, a token can come only if another computed it before the last fault.

    The margins are for tokens on their way, and for a late `serving` event.
    """
    alone = [(since + NOTICE_S, until - 1) for since, until in truth.thin]
    faults = [t for times in truth.faults.values() for t in times]
    for session in truth.sessions:
        for index, token in enumerate(events(session, "token")):
            if session["verify"] and overlaps(alone, token["t"], token["t"]):
                asked, lost = session["t"], max(t for t in faults if t <= token["t"])
                idle = sum(max(0, min(until, lost) - max(since, asked)) for since, until in truth.holes)
                if (index + 1) * truth.world.blocks * truth.world.step_ms / 1000 > lost - asked - idle:
                    yield session, f"token {index} at {token['t']}, which no second holder can have computed"
                    break


def nobody_is_slandered(truth):
    for session in truth.sessions:
        for event in events(session, "liar"):
            if not any(lie["peer"] == event["peer"] and lie["t"] < event["t"] for lie in truth.record.all("lie")):
                yield session, f"called {event['peer']} a liar, which had told no lie"


def status_forgets_the_dead(truth):
    changes = [line for line in truth.record.all("node") if line["state"] != "starting"]
    answers = [(line, line["asked"], line["listed"]) for line in truth.record.all("status")]
    for rest in truth.record.all("rest"):
        answers.append((rest, rest["t"], [peer["peer"] for peer in rest["status"].get("peers", [])]))
    for line, asked, listed in answers:
        lately = [c for c in changes if asked - FORGET_S < c["t"] <= line["t"] and c["state"] != "down"]
        before = {c["peer"]: c for c in changes if c["t"] <= asked - FORGET_S}
        for peer in set(listed) - {c["peer"] for c in lately}:
            if peer not in before or before[peer]["state"] == "down":
                yield line, f"lists {peer}, which has not run for {FORGET_S} s"


def probes_hold(truth):
    for probe in truth.record.all("probe"):
        if probe["got"] != probe["expected"]:
            yield probe, "{promise}: got {got}, not {expected}".format(**probe)


def audit_was_whole(truth):
    """A check that had nothing to look at would hold, and say nothing."""
    for act in truth.record.all("act"):
        peers = len(truth.world.pins) + len(truth.world.free_spans)
        # Some may be loading: 4 of the crowd's 104, or one of a few.
        if act["open"] < truth.world.full_load or act["peers"] < peers - max(1, peers // 25):
            yield act, f"{act['name']} began with {act['open']} sessions and {act['peers']} peers"
    verified = [s for s in truth.sessions if s["verify"]]
    for since, _ in truth.holes[1:2] + truth.lone:
        if "lone holder" in truth.must_meet and not any(s["t"] < since < truth.ended(s) for s in verified):
            yield {"type": "hole", "t": since}, "no verified session met it"
    repaired = [s for s in truth.sessions if events(s, "done") and len(events(s, "route")) > 1]
    late = [s for s in truth.sessions if events(s, "done") and first_answer(truth, s) - s["t"] > ANSWER_S]
    met = {
        "hole": truth.holes[1:],
        "lone holder": truth.lone,
        "session that outlived every node": [
            s for s in repaired for since, until in truth.dark[1:] if s["t"] < since and until < truth.ended(s)
        ],
        "repair": repaired,
        "repair under a penalty": [s for s in repaired if any("penalty" in field for field in s["request"])],
        "repair under a schema": [s for s in repaired if "response_format" in s["request"]],
        "repair of reused KV cache": [s for s in repaired if cached_tokens(s)],
        "prefill of over 30 s": late,
        "replay that was told": [s for s in repaired if len(events(s, "replaying")) > 1],
        "stall for capacity": [s for s in truth.sessions if not s["verify"] and spells_under(truth, s, "capacity")],
        "witness": [s for s in verified if events(s, "witness")],
        "liar that was named": [s for s in verified if events(s, "liar") and events(s, "done")],
        "refusal": [s for s in truth.sessions if events(s, "error")],
        "leaver": [line for line in truth.record.all("node") if line["state"] == "leaving"],
        "old disk": [line for line in truth.record.all("identity") if line["disk"] == "old"],
        "empty disk": [line for line in truth.record.all("identity") if line["disk"] == "empty"],
        "status": [line for line in truth.record.all("status") if line["listed"]],
        "probe": truth.record.all("probe"),
    }
    for what in truth.must_meet:
        if not met[what]:
            yield truth.record.all("rest")[0], f"the record has no {what}"


# Each check, and the promise in PROMISES.md that it chiefly serves. The probes try many.
CHECKS = {
    exact: "B1",
    in_order: "B2",
    survives: "2",
    resumes_in_time: "3",
    stalls_are_told: "4",
    holes_are_told: "5",
    reasons_are_true: "5",
    answers_in_time: "7",
    progress_is_told: "8",
    replays_are_told: "9",
    estimates_are_near: "9",
    usage_is_true: "38",
    timing_tells_nothing: "71",
    formats_are_kept: "32",
    old_sessions_first: "10",
    leavers_hand_over: "18",
    moves_leave_no_hole: "11",
    interface_holds: "45",
    streams_stay_alive: "36",
    nodes_behave: "61",
    comes_to_rest: "37",
    chains_are_apart: "22",
    lone_holders_confirm_nothing: "23",
    tokens_are_confirmed: "23",
    nobody_is_slandered: "24",
    status_forgets_the_dead: "48",
    probes_hold: "probes",
    audit_was_whole: "audit",
}
