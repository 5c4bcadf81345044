"""Shows that the checks can fail: each forgery breaks one promise in a copy of the run's own record."""

import json

from . import checks
from .record import Record, events
from .truth import Truth


def finished(truth, door="generate", verify=False):
    alike = (s for s in truth.sessions if (s["door"], s["verify"]) == (door, verify))
    return next(s for s in alike if events(s, "done") and (verify or not events(s, "stalled")))


def in_the_hole(truth):
    since, until = max(truth.holes[1:], key=lambda hole: hole[1] - hole[0])
    waits = checks.long_waits(truth, 10)
    return next(s for s, start, end in waits if start < since + 1 and end > until and not s["verify"])


def delay(session, first_event, seconds):
    for event in session["events"][first_event:]:
        event["t"] += seconds
    session["ended"] += seconds


def wrong_token(truth):
    events(finished(truth), "token")[3]["id"] ^= 1


def wrong_digest(truth):
    events(finished(truth, "gateway1"), "done")[0]["digest"] = "0" * 16


def repeated_token(truth):
    finished(truth)["events"].insert(5, events(finished(truth), "token")[0])


def lost_ending(truth):
    finished(truth)["events"].pop()


def long_silence(truth):
    delay(finished(truth, "gateway1"), -4, 30)


def late_start(truth):
    delay(finished(truth), 0, 30)


def hidden_hole(truth):
    for notice in events(in_the_hole(truth), "stalled"):
        notice["reason"] = "repairing"


def invented_hole(truth):
    session = finished(truth)
    session["events"].insert(-1, {"event": "stalled", "reason": "no_holder", "blocks": [0, 1], "t": session["ended"]})


def invented_shortage(truth):
    session = finished(truth)
    notice = {"event": "stalled", "reason": "capacity", "blocks": [0, truth.world.blocks], "t": session["ended"]}
    session["events"].insert(-1, notice)


def starvation(truth):
    session = finished(truth)
    session["events"].insert(-2, {"event": "stalled", "reason": "capacity", "t": session["events"][-3]["t"]})
    delay(session, -2, 60)


def abandoned_session(truth):
    session = finished(truth)
    leaver = next(line for line in truth.record.all("node") if line["state"] == "leaving")
    events(session, "route")[-1].update(chain=[[leaver["peer"], 0, truth.world.blocks]], t=leaver["t"])
    session["ended"] = truth.end


def careless_move(truth):
    t = truth.record.all("act")[0]["t"] - 1
    truth.record.add("node", node="mover", state="up", t=t)
    truth.holes_at[0].append((t, t + 1))


def wrong_exit_code(truth):
    finished(truth)["exit"] = 1


def forgotten_identity(truth):
    next(line for line in truth.record.all("identity") if line["disk"] == "old")["peer"] = "another"


def give_up(truth, **start):
    peer = {"node": "pinned0", "peer": None, "blocks": None}
    truth.record.add("node", **peer, t=truth.end, state="starting", **start)
    truth.record.add("node", **peer, t=truth.end + 9, state="down", exit=1, unasked=True, locked_out=True)


def giving_up_within_reach(truth):
    give_up(truth, disk="empty", doors=["pinned1"])


def giving_up_on_an_old_disk(truth):
    give_up(truth, disk="old", doors=[])


def leaked_session(truth):
    truth.record.all("rest")[0]["still_open"]["gateway0"] += 1


def own_witness(truth):
    session = finished(truth, verify=True)
    events(session, "witness")[0]["chain"][0][0] = events(session, "route")[0]["chain"][0][0]


def unconfirmed_tokens(truth):
    """The youngest verified session goes on with the first holder that comes back."""
    since, until = max(truth.holes[1:], key=lambda hole: hole[1] - hole[0])
    waiting = [s for s, start, end in checks.long_waits(truth, 10) if s["verify"] and start < since + 1 < end]
    session = max(waiting, key=lambda s: s["t"])
    session["events"] = [event for event in session["events"] if event["t"] < until]
    session["events"] += [{"event": "token", "t": until + 1 + n * 0.7} for n in range(12)]


def lone_token(truth):
    since, until = truth.lone[-1]
    events(finished(truth, verify=True), "token")[-1]["t"] = (since + until) / 2


def slander(truth):
    finished(truth)["events"].append({"event": "liar", "peer": "honest", "t": truth.end})


def ghost(truth):
    wiped = next(line["node"] for line in truth.record.all("identity") if line["disk"] == "empty")
    former = next(line["peer"] for line in truth.record.all("identity") if line["node"] == wiped)
    truth.record.all("status")[-1]["listed"].append(former)


def failed_probe(truth):
    truth.record.all("probe")[0]["got"] = "something else"


def thin_load(truth):
    truth.record.all("act")[0]["open"] = 7


def no_lone_holder(truth):
    truth.lone.clear()


def longest_prefill(truth):
    return max(truth.sessions, key=lambda session: len(events(session, "progress")))


def silent_prefill(truth):
    session = longest_prefill(truth)
    session["events"] = [event for event in session["events"] if event["event"] not in ("progress", "stalled")]


def falling_progress(truth):
    events(longest_prefill(truth), "progress")[-1]["done"] = -1


def late_refusal(truth):
    session = longest_prefill(truth)
    session["events"] = [{"event": "error", "code": "busy", "t": session["t"] + 31}]


def longest_replay(truth):
    return max(truth.sessions, key=lambda session: len(events(session, "replaying")))


def silent_replay(truth):
    session = longest_replay(truth)
    session["events"] = [event for event in session["events"] if event["event"] != "replaying"]


def endless_replay(truth):
    events(longest_replay(truth), "replaying")[-1]["total"] *= 2


def wild_estimate(truth):
    events(longest_replay(truth), "replaying")[-1]["left_s"] = 600


def shared_between_keys(truth):
    """The session that reused most turns out to have had a key of its own."""
    max(truth.sessions, key=checks.cached_tokens)["key"] = "a stranger's"


def shared_between_gateways(truth):
    max(truth.sessions, key=checks.cached_tokens)["door"] = "a stranger's"


def wrong_chat_token(truth):
    events(finished(truth, "gateway0"), "token")[-1]["id"] ^= 1


def slandered_beside_liars(truth):
    next(event for session in truth.sessions for event in events(session, "liar"))["peer"] = "honest"


def broken_schema(truth):
    for session in truth.sessions:
        session["text"] = "{}"


CROWD = [
    (wrong_token, checks.exact),
    (wrong_digest, checks.exact),
    (repeated_token, checks.in_order),
    (lost_ending, checks.survives),
    (long_silence, checks.resumes_in_time),
    (long_silence, checks.stalls_are_told),
    (hidden_hole, checks.holes_are_told),
    (invented_hole, checks.reasons_are_true),
    (invented_shortage, checks.reasons_are_true),
    (late_start, checks.answers_in_time),
    (starvation, checks.old_sessions_first),
    (abandoned_session, checks.leavers_hand_over),
    (careless_move, checks.moves_leave_no_hole),
    (wrong_exit_code, checks.interface_holds),
    (long_silence, checks.streams_stay_alive),
    (forgotten_identity, checks.nodes_behave),
    (leaked_session, checks.comes_to_rest),
    (own_witness, checks.chains_are_apart),
    (lone_token, checks.lone_holders_confirm_nothing),
    (unconfirmed_tokens, checks.tokens_are_confirmed),
    (slander, checks.nobody_is_slandered),
    (ghost, checks.status_forgets_the_dead),
    (thin_load, checks.audit_was_whole),
    (no_lone_holder, checks.audit_was_whole),
]
FORGERIES = {
    "crowd": CROWD,
    "probes": [(failed_probe, checks.probes_hold)],
    "trio": [
        (own_witness, checks.chains_are_apart),
        (giving_up_within_reach, checks.nodes_behave),
        (giving_up_on_an_old_disk, checks.nodes_behave),
    ],
    "liars": [(slandered_beside_liars, checks.nobody_is_slandered)],
    "long-prompts": [
        (silent_prefill, checks.progress_is_told),
        (falling_progress, checks.progress_is_told),
        (late_refusal, checks.answers_in_time),
        (silent_replay, checks.replays_are_told),
        (endless_replay, checks.replays_are_told),
        (wild_estimate, checks.estimates_are_near),
    ],
    "conversations": [
        (shared_between_keys, checks.usage_is_true),
        (shared_between_keys, checks.timing_tells_nothing),
        (shared_between_gateways, checks.usage_is_true),
    ],
    "checkpoint": [(wrong_chat_token, checks.exact), (broken_schema, checks.formats_are_kept)],
}


def unnoticed(truth, forgeries):
    """The forgeries after which their check has nothing new to say."""
    text = json.dumps(truth.record.lines)
    for forge, check in forgeries:
        forged = Truth(Record(json.loads(text)), truth.answers)
        try:
            forge(forged)
        except (StopIteration, IndexError, ValueError):
            yield f"the record has nothing to forge {forge.__name__} from"
            continue
        if not complaints(check, forged) - complaints(check, truth):
            yield f"{check.__name__} missed {forge.__name__}"


def complaints(check, truth):
    return {(line["t"], problem) for line, problem in check(truth)}
