"""What clients say of their trips. That drafts change no token is B1's matter."""

from collections.abc import Iterator

from verdict import Verdict

from .needs import Json


def judge_drafts(v: Verdict, record: Json) -> None:
    for who, trips, tokens, rows in counts(record):
        is_possible = trips <= tokens <= rows <= 16 * tokens
        v.hold("92", is_possible, "the counts of trips are impossible", None, f"{who}: {trips} trips, {tokens} tokens, {rows} rows".format)
        v.totals.update({"right drafts": tokens - trips, "wrong drafts": rows - tokens})
    if record.get("draft") not in (None, "none"):
        for s in record["sessions"]:
            if "exit" in s and s["outcome"] == "done":
                v.hold("92", bool(s["trips"]), "`done` tells of no trips", s)


def counts(record: Json) -> Iterator[tuple[str, int, int, int]]:
    """The trips, tokens and rows of each command, and of each gateway that has lasted to a quiet end."""
    for s in record["sessions"]:
        if s.get("trips"):
            yield f"session {s['id']}", s["trips"]["trips"], len(s["tokens"]), s["trips"]["rows"]
    for probe in record["probes"]:
        if probe.get("trips", {}).get("trips"):
            yield probe["host"], probe["trips"]["trips"], probe["trips"]["trip_tokens"], probe["trips"]["trip_rows"]
