"""What nodes promise apart from any session, and what a world has asked of them one question at a time."""

from .limits import FOREVER
from .spells import minus


def judge_nodes(v, truth):
    r, earlier = truth.r, {}
    for n in truth.nodes:
        name = f"{n['name']} (started at {n['started']:.1f})"
        v.hold("45", not n["bad_lines"], "a line that is not a JSON event", None, lambda: name)
        v.hold(
            "61",
            "panic" not in n and n["ended_by"] != "memory",
            "a node panicked, or took 3 GB",
            None,
            lambda: f"{name}: {n.get('panic')}",
        )
        if n["kind"] in ("generate", "command"):
            continue
        before, earlier[n["name"]] = earlier.get(n["name"]), n
        locked_out = n["ready"] is None and (n["error"] or [""])[0] == "unreachable"
        # Only a peer's --data promises to keep trying. Gateways have none.
        has_old_data = n["kind"] != "gateway" and n.get("keeps_data", True) and not n["fresh"]
        may_give_up = locked_out and not has_old_data and not truth.could_join(n)
        v.hold(
            "61",
            n["ended_by"] != "itself" or may_give_up,
            "a node ended by itself",
            None,
            lambda: f"{name} at {n['ended']:.1f}: {n['exit']} {n['error']}",
        )
        if (
            n["kind"] == "peer"
            and not may_give_up
            and (n["ended"] or r["end"]) - n["started"] > 55
            and not n["paused"]
            and not r["cuts"]
        ):
            v.hold(
                "53",
                n["ready"] is not None,
                "a peer never came to serve, with its weights within reach",
                None,
                lambda: name,
            )
        if before and not n["fresh"] and before["ready"] and n.get("keeps_data", True):
            if n["kind"] != "gateway":
                v.hold(
                    "54",
                    not locked_out and n["peer"] in (before["peer"], None),
                    "gave up, or lost its identity, on its old disk",
                    None,
                    lambda: f"{name}: {n['error'] or 'a new identity'}",
                )
            elif truth.held_for(n["host"], n["ended"] or r["end"]) > (n["ended"] or r["end"]) - n["started"] + 5:
                v.hold(
                    "56",
                    not locked_out,
                    "a gateway did not join through remembered peers",
                    None,
                    lambda: f"{name}: {n['error']}",
                )
        if n["ended_by"] == "term" and not n.get("was_hurried") and r["end"] - n["ended"] > 20:
            v.hold(
                "18",
                n["exited"] is not None and n["exited"] - n["ended"] < 19 and n["exit"] == 0,
                "did not stop cleanly on SIGTERM",
                None,
                lambda: f"{name}: told at {n['ended']:.1f}, exit {n['exit']} at {n['exited']}",
            )
        for _, t, lo, hi in n["spans"]:
            if t is not None and t < (n["ended"] or FOREVER):

                def serving(b, at):
                    return [
                        p
                        for p in truth.peers
                        if p is not n
                        and any(
                            t0 <= at < min(t1 or FOREVER, p["ended"] or FOREVER) and a <= b < z
                            for t0, t1, a, z in p["spans"]
                        )
                    ]

                lost = [
                    b
                    for b in range(lo, hi)
                    if not serving(b, t + 0.05)
                    and not any(p["ended"] and p["ended"] <= t + 0.05 for p in serving(b, t - 2))
                    and not any(t0 <= t + 0.05 < (t1 or FOREVER) and a <= b < z for t0, t1, a, z in n["spans"])
                ]
                v.hold(
                    "11", not lost, "a move left blocks with no holder", None, lambda: f"{name} left {lost} at {t:.1f}"
                )
    first = min((s["asked"] for s in r["sessions"]), default=0)
    for a, b in minus([(first, r["end"])], truth.held("anywhere")):
        spans = lambda t: sum(
            p["spans"][-1][3] - p["spans"][-1][2]
            for p in truth.peers
            if p["movable"] and p["spans"] and truth.answers(p, "anywhere", t)
        )
        if all(spans(t) >= 2 * truth.n for t in (a + 0.01, (a + b) / 2, b - 0.01)):
            v.notes["s that holes lasted which free peers could fill"].append(b - a)
            v.hold(
                "15",
                b - a < 30,
                "a hole stayed for 30 s although free peers could fill it",
                None,
                lambda: f"from {a:.1f} to {b:.1f}",
                b - a,
            )
    for p in r["probes"]:
        if p["kind"] == "health" and truth.held_for(p["host"], p["at"]) > 15:
            v.hold(
                "41",
                p["status"] == 200,
                "/health is 503 with every block held",
                None,
                lambda: f"{p['host']} at {p['at']:.1f}",
            )
        elif p["kind"] == "metrics":
            v.hold(
                "37",
                p["open"] == p["stalled"] == 0,
                "a gateway counts open sessions 3 s after the last has ended",
                None,
                lambda: str(p),
            )
        elif p["kind"] == "deadline":
            took = p["end"] - p["at"]
            v.notes[f"s of {p['what']}"].append(took)
            v.hold(
                p["promise"],
                took <= p["limit"] + truth.slack_s + truth.late(p["at"], p["end"]),
                f"over {p['limit']} s for {p['what']}",
                None,
                lambda: f"{took:.1f} s from {p['at']:.1f}",
                took,
            )
        elif p["kind"] == "question":
            v.hold(
                p["promise"],
                p["got"] == p["expected"],
                p["what"],
                None,
                lambda: f"at {p['at']:.1f}: got {str(p['got'])[:200]}, not {str(p['expected'])[:200]}",
            )
