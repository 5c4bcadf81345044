"""Holds a world's record to the promises, by their numbers in PROMISES.md.

Where the truth is in doubt, the software gets the benefit. In this package `v` is the verdict, and `s` a session.
"""

from verdict import Verdict

from .coverage import judge_coverage
from .drafts import judge_drafts
from .forgeries import forgeries
from .limits import FOREVER
from .members import judge_members
from .needs import need_of
from .nodes import judge_nodes
from .reports import judge_reports
from .reuse import judge_reuse
from .sessions import judge_end, judge_notices, judge_routes, judge_start, judge_tokens, judge_wait, prefill_s
from .spells import closed
from .strict import judge_strictly
from .truth import Truth
from .verifying import judge_blame, judge_verifying


def judge(record):
    v, truth = Verdict(), Truth(record)
    firsts = sorted((s["times"][0], s["id"]) for s in record["sessions"] if s["tokens"] and s["via"] != "whole")
    for s in record["sessions"]:
        client = record["nodes"][s["client"]]
        harmed_at = client["ended"] if client["ended_by"] in ("kill", "term") else FOREVER
        stop = min(s["ended"] or record["end"], harmed_at)
        asleep = [(a, b + min(0.2, truth.slack_s)) for a, b in closed(client["paused"] + client["slow"])]
        judge_tokens(v, s)
        judge_blame(v, truth, s)
        judge_verifying(v, truth, s)
        judge_end(v, truth, s, client, harmed_at, asleep)
        judge_start(v, truth, s, stop, asleep, harmed_at)
        if s["via"] != "whole":
            edges = s["times"] + [stop] * (bool(s["tokens"]) and (s["outcome"] != "hung up" or bool(truth.story)))
            v.checked["B3"] += len(edges)
            for index, (lo, hi) in enumerate(zip(edges, edges[1:])):
                if min(hi, stop) - lo > 3:
                    judge_wait(v, truth, s, lo, min(hi, stop), index + 1, asleep, firsts)
            judge_notices(v, truth, s, stop, asleep)
            judge_reports(v, truth, s, stop, asleep)
            judge_routes(v, truth, s, asleep)
    judge_drafts(v, record)
    judge_reuse(v, truth)
    judge_members(v, truth)
    if truth.story:
        judge_strictly(v, truth)
        judge_coverage(v, truth)
    judge_nodes(v, truth)
    last = max([t for s in record["sessions"] for t in s["times"] if s["tag"] != "newcomer"] + truth.times)
    for s in record["sessions"]:
        if (
            s["outcome"] is None
            and s["asked"] < last
            and truth.held_for(s["host"], record["end"], need_of(s)) > 20
            and prefill_s(truth, s) < 10
        ):
            v.hold(
                "B3",
                record["end"] - last < 20,
                "hangs in a whole and idle swarm",
                s,
                lambda: (
                    f"asked at {s['asked']:.1f}, {len(s['tokens'])} tokens; all others had ended by {last:.1f}; watched until {record['end']:.1f}"
                ),
            )
    return v


def unnoticed(record):
    """Says, for each forgery of a record of the world `calm`, its name and whether it went unnoticed."""
    base = judge({**record, "late": []})
    for promise, name, forged in forgeries(record):
        yield f"{name} ({promise})", judge(forged).count(promise) <= base.count(promise)
