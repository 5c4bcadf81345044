"""What a streamed answer says of itself: its progress, its replays, its ending and its format."""

import json
from itertools import pairwise

from verdict import Verdict

from .limits import FIRST_S, LONG_PREFILL_S, MOST_HELD_TOKENS, NOTICE_S
from .needs import Json, Spells, is_verified, notices
from .sessions import under
from .spells import clip, minus
from .truth import Truth


def judge_reports(v: Verdict, truth: Truth, s: Json, stop: float, asleep: Spells) -> None:
    judge_progress(v, truth, s, stop, asleep)
    judge_replays(v, truth, s, stop, asleep)
    judge_ending(v, truth, s)
    judge_format(v, s)


def longest_gap(truth: Truth, times: list[float], asleep: Spells) -> float:
    """Less what is granted on top of a limit."""
    return max((b - a - truth.slack_s - truth.late(times[0], times[-1]) for a, b in minus(list(pairwise(times)), asleep)), default=0.0)


def judge_progress(v: Verdict, truth: Truth, s: Json, stop: float, asleep: Spells) -> None:
    """It is due from 30 s on, and from the first report on. One who is refused only at its stall time-out is no exception."""
    answered, reports = min([*s["times"][:1], stop]), notices(s, "progress")
    since = min([s["asked"] + FIRST_S, answered] + [report["at"] for report in reports])
    if since < answered:
        kinds = ["progress", "stalled"] + ["replaying"] * (not truth.story)
        gap = longest_gap(truth, [since, *(n["at"] for n in notices(s, *kinds) if since < n["at"] < answered), answered], asleep)
        v.hold("8", gap <= NOTICE_S, "over 5 s with no `progress` or `stalled`", s, lambda: f"{gap:.1f} s, before {answered:.1f}", gap)
    if reports:
        total, done = len(s["ask"]["prompt"]), [report["done"] for report in reports]
        is_true = done == sorted(done) and all(r["done"] <= r["total"] == total and r["at"] <= answered for r in reports)
        v.hold("8", is_true, "`progress` fell, came late or is not out of the prompt", s, lambda: f"{done} of {total}")


def judge_replays(v: Verdict, truth: Truth, s: Json, stop: float, asleep: Spells) -> None:
    """A replay cannot be seen from outside. But a session whose context takes seconds on any hop, and that stays stalled on a new and
    sound route, is in one."""
    stalled_at = None
    for n in s["notes"]:
        stalled_at = {"stalled": n["after"], "resumed": None}.get(n["event"], stalled_at)
        if n["event"] == "replaying":
            most = len(s["ask"]["prompt"]) + n["after"] + MOST_HELD_TOKENS * is_verified(s)
            is_sane = n["done"] <= n["total"] <= most and n["left_s"] >= 0
            v.hold("9", stalled_at == n["after"] and is_sane, "`replaying` outside a stall, or not out of its positions", s, n.__repr__)
    if len(s["ask"]["prompt"]) * truth.position_s * truth.n < LONG_PREFILL_S:
        return
    for route, after in pairwise([*notices(s, "route"), {"at": stop}]):
        index = route["after"]
        losses = [t for hop in route["chain"] for t in truth.losses(s["host"], hop[0]) if t > route["at"]]
        end = min([after["at"], *s["times"][index : index + 1], *losses])
        stalls = [spell for reason in ("repairing", "capacity") for spell in under(s, route["at"], end, index, reason)]
        if index and (stalls := clip(stalls, route["at"], end)):
            start = min(stalls)[0]
            gap = longest_gap(truth, [start, *(n["at"] for n in notices(s, "replaying") if start < n["at"] < end), end], asleep)
            v.hold("9", gap <= NOTICE_S, "over 5 s with no word of a long replay", s, f"{gap:.1f} s, before {end:.1f}".format, gap)


def judge_ending(v: Verdict, truth: Truth, s: Json) -> None:
    endings = s["endings"]
    if "exit" in s:
        v.hold("45", len(endings) == 1, "not exactly one `done` or `error`", s, endings.__repr__)
    elif s["via"] == "stream" and {"done", "[DONE]"} & set(endings):
        is_cut_short = endings == ["done"] and (s["outcome"] == "hung up" or truth.nodes[s["client"]]["ended_by"] == "kill")
        v.hold("36", endings == ["done", "[DONE]"] or is_cut_short, "a normal end that is incomplete or repeated", s, endings.__repr__)
        v.hold("31", s.get("seed") == s["ask"]["seed"], "another seed than was sent", s)


def judge_format(v: Verdict, s: Json) -> None:
    """Judged without the reference, which shares the gateway's grammar. Every schema here is a closed, flat object."""
    kinds = {"string": str, "integer": int, "boolean": bool}
    schema = s["ask"].get("response_format", {}).get("json_schema", {}).get("schema")
    if schema and s.get("finish") == "stop":
        try:
            found = {name: type(value) for name, value in json.loads(s["text"]).items()}
        except (ValueError, AttributeError):
            found = None
        expected = {name: kinds[field["type"]] for name, field in schema["properties"].items()}
        v.hold("32", found == expected, "an answer does not follow its schema", s, lambda: repr(s["text"]))
