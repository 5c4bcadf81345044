"""Shows that the checks can fail: each forgery breaks one promise in a copy of a real record."""

import copy

from .needs import notices
from .room import size


def forgeries(record):
    """Yields (promise, name, record) for copies of a clean record of the world `calm`, each spoilt in one way."""

    def pick(r, via="stream", verify=False):
        return next(
            s
            for s in r["sessions"]
            if s["via"] == via
            and s["outcome"] == "done"
            and len(s["tokens"]) > 20
            and s["ask"].get("verify", False) == verify
            and s["ended"] < r["faults"][0][0]
        )

    def delay(s, seconds, *notes, index=10):
        at = s["times"][index - 1] if index else s["asked"]
        s["times"][index:] = [t + seconds for t in s["times"][index:]]
        s["ended"] += seconds
        s["notes"] = [
            n for n in s["notes"] if n["after"] < index or n["event"] in ("route", "witness") and n["after"] == 0
        ]
        s["notes"] += [{"at": at + t, "after": index, **n} for t, n in notes]

    def refuse(s, code, status=503):
        s.update(tokens=[], times=[], notes=[], outcome=code, message="forged", status=status, retry_after=True)

    def peer(r):
        return next(n for n in r["nodes"] if n["kind"] == "peer" and n["ended"] is None)

    def kill_in_route(r):
        s = pick(r)
        victim = next(n for n in r["nodes"] if n["peer"] == s["notes"][0]["chain"][0][0])
        delay(s, 0)
        r["nodes"] = [n if n["peer"] != victim["peer"] else {**n, "exited": s["times"][0]} for n in r["nodes"]]

    def straggle(r):
        s = pick(r)
        delay(s, 40)
        next(n for n in r["nodes"] if n["peer"] == s["notes"][0]["chain"][0][0])["slow"] = [[s["asked"] + 0.01, 200]]

    def hole(r):
        s = pick(r)
        delay(s, 14, (1, stall("repairing")))
        r["cuts"].append(dict(a=[s["host"]], b=None, t0=s["times"][9], t1=s["times"][10]))

    def busy_in_hole(r, seconds, message):
        s = pick(r)
        refuse(s, "busy")
        s.update(asked=r["end"] - 1, ended=r["end"], message=message)
        hosts = [n["host"] for n in r["nodes"] if n["spans"] and n["spans"][0][2] == 0]
        r["cuts"].append(dict(a=hosts, b=None, t0=r["end"] - seconds, t1=None))
        r["sessions"] = [{**s, "id": 0}]

    def move_all(r):
        for n in r["nodes"]:
            if n["spans"] and n["spans"][0][2] == 0:
                n["spans"][0][1] = r["faults"][0][0] - 3

    def lone(r):
        s = pick(r, verify=True)
        hosts = [n["host"] for n in r["nodes"] if n["spans"] and n["spans"][0][2] == 0]
        r["cuts"].append(dict(a=sorted(set(hosts))[1:], b=None, t0=s["times"][0] - 2, t1=s["ended"] + 1))

    def give_up(r, fresh):
        """On an empty disk with the swarm in reach, or on an old one and cut off."""
        start, gone = r["end"] - 10, dict(name="late", ready=None, spans=[], ended_by="itself", exit=1)
        r["nodes"].append({**peer(r), **gone, "host": "late", "started": start, "ended": start + 9, "fresh": fresh})
        r["nodes"][-1]["error"] = ["unreachable", "forged"]
        r["cuts"] += [dict(a=["late"], b=None, t0=start, t1=r["end"])] * (not fresh)

    def by_default(r, verify=True, told=(), **fields):
        s = pick(r, verify=verify)
        s["ask"].pop("verify", None)
        s["notes"] += [{"event": "unverified", "blocks": [span], "at": s["asked"] + 6, "after": 0} for span in told]
        s.update(by_default=True, **fields)
        return s

    def sole_holder(r):
        first = next(n for n in r["nodes"] if n["spans"] and n["spans"][0][2] == 0 and n["ended"] is None)
        for n in r["nodes"]:
            if n is not first and n["spans"] and n["spans"][0][2] == 0:
                n["spans"][0][2] = 1

    def holders(r, lo):
        return [n for n in r["nodes"] if n["spans"] and n["spans"][0][2] == lo]

    def alone(r, s, times_its_size, lo=0):
        """It is the only session, and the holders of four blocks have so much KV cache each."""
        r["sessions"], s["id"] = [s], 0
        for n in holders(r, lo):
            n["cache"] = int(times_its_size * size(s))

    def busy_with_room(r, times_its_size, lo):
        refuse(s := pick(r), "busy")
        s["message"], s["ask"]["max_tokens"] = "every holder of blocks 0..4 is full", 2000
        alone(r, s, times_its_size, lo)

    def wait_beside_a_shortage(r):
        delay(s := pick(r), 12, (0.1, stall("capacity", [0, 4])))
        alone(r, s, 0.1, lo=8)

    def wait_after_a_shortage(r):
        """The only large holder is cut off for the first second."""
        delay(s := pick(r), 14, (0.1, stall("capacity", [0, 4])))
        alone(r, s, 0.1)
        large = next(n for n in holders(r, 0) if n["ended"] is None and n["fresh"])
        large["cache"] = 65536
        r["cuts"].append(dict(a=[large["host"]], b=None, t0=s["times"][9], t1=s["times"][9] + 1))

    def fall_back(r, away):
        """It names blocks 0..4 at its last token, 20 s late, while the `others` or the `survivor` have been cut off for 8 s."""
        s = by_default(r, unverified_field=[[0, 4]])
        s["notes"] = [n for n in s["notes"] if "chain" in n][:2]
        route = s["notes"][0]["chain"]
        delay(s, 20, (19, {"event": "unverified", "blocks": [[0, 4]]}), (19, {"event": "route", "chain": route}), index=len(s["tokens"]) - 1)
        at, survivor = s["notes"][-1]["at"], route[0][0]
        # The restart is undone, lest it take a holder away by chance.
        for n in holders(r, 0):
            n.update(ended=None, ended_by=None, exited=None)
            n["spans"][0][1] = None
        hosts = [n["host"] for n in holders(r, 0) if (n["peer"] == survivor) == (away == "survivor")]
        r["cuts"].append(dict(a=hosts, b=None, t0=at - 8, t1=at))
        return s, survivor, {"at": at - 10, "after": len(s["tokens"]) - 1}

    def fall_back_on_the_absent(r):
        _, survivor, _ = fall_back(r, "survivor")
        third = next(n["peer"] for n in holders(r, 0) if n["peer"] != survivor)
        for n in holders(r, 0):
            if n["peer"] == third:
                n["spans"][0][2:] = [4, 8]

    def fall_back_in_the_opening(r, survivor_is_away):
        """The notice comes as the stream begins, 20 s late. The others had been cut off, but were back 6 s before the request."""
        s = by_default(r, unverified_field=[[0, 4]])
        route, asked = s["notes"][0]["chain"], s["asked"] + 20
        delay(s, 40, index=0)
        s.update(asked=asked, began=asked + 20)
        s["notes"] = [{"at": s["began"], "after": 0, **n} for n in ({"event": "unverified", "blocks": [[0, 4]]}, {"event": "route", "chain": route})]
        for n in holders(r, 0):
            n.update(ended=None, ended_by=None, exited=None)
            n["spans"][0][1] = None
        hosts = sorted({n["host"] for n in holders(r, 0) if n["peer"] != route[0][0]})
        r["cuts"].append(dict(a=hosts, b=None, t0=asked - 14, t1=asked - 6))
        if survivor_is_away:
            # Only one other is left, so that the count of holders is right.
            for n in holders(r, 0):
                n["spans"][0][2:] = [4, 8] if n["host"] in hosts[1:] else [0, 4]
            r["cuts"].append(dict(a=[n["host"] for n in holders(r, 0) if n["host"] not in hosts], b=None, t0=asked - 5, t1=asked + 20))

    def fall_back_on_a_liar(r, in_another=False):
        s, survivor, earlier = fall_back(r, "others")
        teller = next(it for it in r["sessions"] if it["client"] == s["client"] and (it is not s) == in_another)
        teller["notes"].append({"event": "liar", "peer": survivor, **earlier})

    def fall_back_in_a_dispute(r):
        s, survivor, earlier = fall_back(r, "others")
        r["lies"].append({"peer": survivor, "at": earlier["at"] - 1})
        # Whether the other hops answer then must not depend on the restart either.
        for n in s["notes"]:
            if "chain" in n:
                n["chain"] = n["chain"][:1]
        s["notes"].append({**stall("capacity", [0, 4]), "lacks": "holder", **earlier})

    def departed_liar(r):
        s = pick(r)
        s["notes"].insert(0, {"event": "route", "chain": [["gone", 0, r["blocks"]]], "at": s["asked"], "after": 0})
        r["lies"].append({"peer": "gone", "at": s["times"][3]})
        s["tokens"][7] ^= 1

    def reuse(r, **earlier):
        """A verified session has all its prompt from one that asked the same."""
        s = pick(r, verify=True)
        r["sessions"].append({**copy.deepcopy(s), "id": len(r["sessions"]), "key": earlier.get("key")})
        r["sessions"][-1]["ask"]["verify"] = earlier["verify"]
        s["usage"]["prompt_tokens_details"] = {"cached_tokens": len(s["ask"]["prompt"])}

    stall = lambda reason, blocks=None: {"event": "stalled", "reason": reason, "blocks": blocks}
    spoilers = [
        ("B1", "a wrong token", lambda r: pick(r)["tokens"].__setitem__(7, pick(r)["tokens"][7] ^ 1)),
        ("21", "a wrong verified token", lambda r: pick(r, verify=True)["tokens"].__setitem__(7, 999)),
        ("B2", "a repeated index", lambda r: pick(r, "generate")["indices"].__setitem__(5, 4)),
        ("B2", "a last token missing", lambda r: pick(r)["tokens"].pop()),
        ("1", "a wrong digest", lambda r: pick(r).update(digest="0" * 16)),
        ("2", "a failed session", lambda r: pick(r).update(outcome="failed")),
        ("B3", "a wait of 11 s", lambda r: delay(pick(r), 11, (1, stall("repairing")))),
        ("3", "a wait of 11 s", lambda r: delay(pick(r), 11, (1, stall("repairing")))),
        ("B3", "a session that hangs", lambda r: pick(r).update(outcome=None, ended=None)),
        ("B3", "a wait under a false `capacity`", lambda r: delay(pick(r), 12, (0.1, stall("capacity", [0, 4])))),
        ("B3", "a wait under `capacity` while only other blocks are short", wait_beside_a_shortage),
        ("B3", "a wait under `capacity` that outlasts the shortage", wait_after_a_shortage),
        ("B4", "a silent wait", lambda r: delay(pick(r), 11)),
        ("B4", "starving beside newcomers", lambda r: delay(pick(r), 15, (1, stall("capacity", [0, 4])))),
        ("4", "a late notice", lambda r: delay(pick(r), 7, (6, stall("repairing")))),
        ("5", "a false `no_holder`", lambda r: delay(pick(r), 9, (8, stall("no_holder", [0, 4])))),
        ("5", "a false `capacity`", lambda r: delay(pick(r), 9, (8, stall("capacity", [0, 4])))),
        (
            "5",
            "a false lack of a second holder",
            lambda r: delay(pick(r, verify=True), 9, (8, {**stall("capacity", [0, 4]), "lacks": "holder"})),
        ),
        ("5", "a hole called `repairing`", hole),
        ("6", "a false `busy`", lambda r: refuse(pick(r), "busy")),
        ("6", "`busy` with room enough, though not ample", lambda r: busy_with_room(r, 0.7, 0)),
        ("6", "`busy` while only other blocks are short", lambda r: busy_with_room(r, 0.1, 8)),
        ("6", "`busy` 11 s into a hole", lambda r: busy_in_hole(r, 11, "forged")),
        ("6", "`busy` for blocks with room, beside a hole", lambda r: busy_in_hole(r, 2, "blocks 8..12 are full")),
        ("6", "a false refusal for `no_holder`", lambda r: refuse(pick(r), "no_holder")),
        ("7", "a first token after 32 s", lambda r: delay(pick(r), 32, index=0)),
        ("8", "silence before a late first token", lambda r: delay(pick(r), 38, index=0)),
        (
            "9",
            "a wild estimate",
            lambda r: delay(pick(r), 4, (1, stall("repairing")), (2, {"event": "replaying", "done": 0, "total": 1, "left_s": 60})),
        ),
        ("10", "newcomers after 10 s of `capacity`", lambda r: delay(pick(r), 18, (0.1, stall("capacity", [0, 4])))),
        ("11", "a move that makes a hole", move_all),
        ("12", "a route with a gap", lambda r: pick(r)["notes"][0]["chain"].pop()),
        ("12", "tokens through a dead peer", kill_in_route),
        ("14", "staying on a straggler", straggle),
        ("18", "ignoring SIGTERM", lambda r: peer(r).update(ended=r["end"] - 21, ended_by="term")),
        (
            "22",
            "a witness that is the route",
            lambda r: pick(r, verify=True)["notes"][1].update(chain=pick(r, verify=True)["notes"][0]["chain"]),
        ),
        ("23", "tokens from a lone holder", lone),
        ("24", "a slander", lambda r: delay(pick(r), 0, (0, {"event": "liar"}))),
        ("35", "a refusal with status 500", lambda r: refuse(pick(r), "busy", 500)),
        ("36", "a stream that just stops", lambda r: pick(r).update(outcome="broken off")),
        ("37", "a session left open", lambda r: next(p for p in r["probes"] if p["kind"] == "metrics").update(open=1)),
        ("38", "false usage", lambda r: pick(r)["usage"].update(completion_tokens=1)),
        ("41", "false health", lambda r: next(p for p in r["probes"] if p["kind"] == "health").update(status=503)),
        (
            "44",
            "waiting past the stall timeout",
            lambda r: (s := pick(r)).update(outcome=None, ended=None) or r["nodes"][s["client"]].update(patience=10),
        ),
        ("45", "a line of noise", lambda r: peer(r).update(bad_lines=1)),
        ("46", "a wrong exit code", lambda r: pick(r, "generate").update(exit=1)),
        ("53", "a peer that never loads", lambda r: peer(r).update(ready=None)),
        (
            "54",
            "a lost identity",
            lambda r: next(n for n in r["nodes"] if n.get("fresh") is False).update(peer="other"),
        ),
        (
            "34",
            "a wrong answer to a question",
            lambda r: r["probes"].append(dict(kind="question", promise="34", what="", at=0, got=404, expected=200)),
        ),
        (
            "13",
            "a missed deadline",
            lambda r: r["probes"].append(dict(kind="deadline", promise="13", what="", at=0, end=4, limit=3)),
        ),
        ("61", "a node that dies", lambda r: peer(r).update(ended=r["end"] - 1, ended_by="itself")),
        ("61", "a newcomer that gives up with the swarm in reach", lambda r: give_up(r, fresh=True)),
        ("61", "a peer that gives up on its old disk", lambda r: give_up(r, fresh=False)),
        ("38", "KV cache of another key", lambda r: reuse(r, verify=True, key="a stranger's")),
        ("83", "a token of a liar that has left", departed_liar),
        ("84", "no witnesses under --verify", lambda r: [n.update(chain=[]) for n in notices(pick(r, verify=True), "witness")]),
        ("84", "no witness under the default", lambda r: by_default(r, verify=False)),
        ("85", "a sole holder that is not named", lambda r: (by_default(r), sole_holder(r))),
        ("85", "a notice that the answer's end lacks", lambda r: by_default(r, told=[[0, 4]])),
        ("85", "a notice that is taken back", lambda r: by_default(r, told=[[0, 4], [4, 8]], unverified_field=[[0, 8]])),
        ("85", "a refusal beside a sole holder", lambda r: (refuse(by_default(r), "no_holder"), sole_holder(r))),
        ("86", "a fallback beside a second holder", lambda r: by_default(r, told=[[0, 4]], unverified_field=[[0, 4]])),
        ("86", "a fallback on the holder that was away", fall_back_on_the_absent),
        ("86", "a fallback that was kept back, beside a second holder", lambda r: fall_back_in_the_opening(r, False)),
        ("86", "a fallback that was kept back, on the holder that was away", lambda r: fall_back_in_the_opening(r, True)),
        ("86", "a fallback on a liar", fall_back_on_a_liar),
        ("86", "a fallback on a liar that another session has named", lambda r: fall_back_on_a_liar(r, in_another=True)),
        ("86", "a fallback in a dispute", fall_back_in_a_dispute),
        ("86", "a fallback under --verify", lambda r: pick(r, verify=True).update(unverified_field=[[0, 4]])),
        ("87", "a witness that was turned off", lambda r: pick(r, verify=True)["ask"].update(verify=False)),
    ]
    for promise, name, spoil in spoilers:
        forged = {**copy.deepcopy(record), "late": []}
        spoil(forged)
        yield promise, name, forged
