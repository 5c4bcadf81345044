"""What was really so, from the faults that were dealt and the peers' own `serving` events."""

import bisect
import collections

from .limits import DIAL_S, FOREVER, LONG_PREFILL_S, REFUSALS, RELAY_LOSS_S, SLACK_S, STALE_S
from .needs import is_verified, need_at, need_of
from .spells import clip, closed, minus


class Truth:
    """Who held what, and whom a machine could reach, at any time."""

    def __init__(self, record):
        self.r, self.n, self.nodes = record, record["blocks"], record["nodes"]
        self.peers = [p for p in self.nodes if p["kind"] == "peer"]
        self.by_id = collections.defaultdict(list)
        for p in self.peers:
            self.by_id[p["peer"]].append(p)
        times = {0}
        for p in self.nodes:
            if p["kind"] != "generate":
                times |= {p["ended"], p["ready"], *(t for s in p["spans"] + p["paused"] for t in s[:2])}
        times |= {c[k] for c in record["cuts"] for k in ("t0", "t1")}
        self.times, self.views, self.spells = sorted(times - {None}), {}, {}
        self.late_at = [t for t, _ in record["late"]]
        self.open_at = {}
        # A story is granted nothing on top of a limit.
        self.story = record.get("story", {})
        self.slack_s = 0 if self.story else SLACK_S
        self.position_s = min((p["position"] for p in self.peers), default=0) / 1000

    def parted(self, x, y, t, sure=False):
        for c in self.r["cuts"]:
            t0, t1 = (c.get("sure0", FOREVER), c.get("sure1")) if sure else (c["t0"], c["t1"])
            if (
                t0 <= t < (t1 or FOREVER)
                and x != y
                and any(p in c["a"] and (q in c["b"] if c["b"] else q not in c["a"]) for p, q in ((x, y), (y, x)))
            ):
                return True
        return False

    def answers(self, node, host, t):
        return (
            node["ready"] is not None
            and node["ready"] <= t < (node["ended"] or FOREVER)
            and not any(a <= t < b for a, b in closed(node["paused"]))
            and not self.parted(host, node["host"], t)
        )

    def could_join(self, node):
        """Whether a node that it was to join by answered all through its first second, or later for a whole dial's time."""
        start, end = node["started"], node["ended"]
        doors = [n for n in self.nodes if n["kind"] in ("peer", "boot") and n["host"] in node["doors"]]
        changes = [t for t in self.times if start < t < end]
        tries = [(start, min(start + 1, end))] + [(t, t + DIAL_S) for t in changes if t + DIAL_S <= end]
        return any(
            all(self.answers(door, node["host"], t) for t in [lo, *(t for t in changes if lo < t < hi)])
            for door in doors
            for lo, hi in tries
        )

    def view(self, host, t):
        """For each block, the holders that this machine can reach."""
        i = bisect.bisect_right(self.times, t) - 1
        if (host, i) not in self.views:
            t, view = self.times[i], [[] for _ in range(self.n)]
            for p in self.peers:
                for t0, t1, lo, hi in p["spans"]:
                    if t0 <= t < (t1 or FOREVER) and self.answers(p, host, t):
                        for b in range(lo, hi):
                            view[b].append(p)
            self.views[host, i] = view
        return self.views[host, i]

    def held(self, host, need=1, blocks=None):
        """The spells in which each of these blocks had so many holders within reach."""
        key = host, need, blocks and tuple(blocks)
        if key not in self.spells:
            found = []
            for t, after in zip(self.times, self.times[1:] + [FOREVER]):
                if all(len(self.view(host, t)[b]) >= need_at(need, b) for b in range(*blocks or (0, self.n))):
                    found[-1:] = [(found[-1][0], after)] if found and found[-1][1] == t else found[-1:] + [(t, after)]
            self.spells[key] = found
        return self.spells[key]

    def lone(self, host):
        """The longest spells in which some block had no holder within reach but one and the same.

        Two that are within reach by turns are not alone: each chain of a verified session can run ahead in its turn.
        """
        if (host, "lone") not in self.spells:
            found = set()
            for block in range(self.n):
                # When each holder was last within reach.
                seen = {}
                for t, after in zip(self.times, self.times[1:] + [FOREVER]):
                    before = sorted([0, 0, *seen.values()])[-2]
                    seen.update({p["name"]: after for p in self.view(host, t)[block]})
                    since = sorted([0, 0, *seen.values()])[-2]
                    if before < min(since, t):
                        found.add((before, t))
                found.add((since, FOREVER))
            self.spells[host, "lone"] = sorted(found)
        return self.spells[host, "lone"]

    def holes(self, host, spells, need=1, blocks=None):
        """The parts of these spells in which a block surely had too few holders. A peer that is leaving still answers until it exits."""
        leaving = [(p["ended"], p["exited"] or FOREVER) for p in self.peers if p["ended_by"] == "term"]
        return minus(spells, self.held(host, need, blocks) + leaving)

    def held_for(self, host, t, need=1, blocks=None):
        """For how long each of these blocks has had the same holders that answer.

        One that is stopped nine tenths of the time may seem not to, and so may one that has yet to notice the loss of its relay.
        """
        since, i = 0, bisect.bisect_right(self.times, t)
        for b in range(*blocks or (0, self.n)):
            starts = []
            for p in self.view(host, t)[b]:
                if (id(p), host, b, i) not in self.spells:
                    j = i - 1
                    while j and any(q is p for q in self.view(host, self.times[j - 1])[b]):
                        j -= 1
                    self.spells[id(p), host, b, i] = self.times[j]
                doubtful = closed(p["slow"]) + [(at, at + RELAY_LOSS_S) for at in p.get("lost_relay", [])]
                starts.append(max([self.spells[id(p), host, b, i]] + [min(z, t) for a, z in doubtful if a < t]))
            since = max(since, (sorted(starts) + [t] * need_at(need, b))[need_at(need, b) - 1])
        return t - since

    def losses(self, host, peer_id):
        """When this peer went down, froze or was cut off from the machine."""
        return [
            t
            for p in self.by_id[peer_id]
            for t in [
                p["ended"],
                *(a for a, _ in p["paused"]),
                *(c["t0"] for c in self.r["cuts"] if p["host"] in c["a"] + (c["b"] or []) or host in c["a"]),
            ]
            if t is not None
        ]

    def allowance(self, s):
        """In a story, a prompt that is long by itself gets its prefill's time on top of the 10 s and the 30 s, and that of each long
        prompt that it may queue behind (SCENARIOS.md's `resume_s` and `first_token_s`)."""
        cost = lambda it: len(it["ask"]["prompt"]) * self.position_s * self.n
        if not self.story or cost(s) < LONG_PREFILL_S:
            return 0
        beside = [o for o in self.r["sessions"] if o["asked"] <= (s["ended"] or FOREVER) and s["asked"] <= (o["ended"] or FOREVER)]
        return sum(it for it in map(cost, beside) if it >= LONG_PREFILL_S)

    def late(self, lo, hi):
        if self.story:
            return 0
        i, j = bisect.bisect_left(self.late_at, lo), bisect.bisect_right(self.late_at, hi + 1.2)
        return max([x for _, x in self.r["late"][i:j]] + [0])

    def demand(self, t):
        """(all positions that the admitted sessions may come to, those that they have now), taken over the last 10 s."""
        t = int(t) + 1
        if t not in self.open_at:
            live = [
                s
                for s in self.r["sessions"]
                if s["asked"] <= t
                and (s["ended"] or FOREVER) >= t - 10
                and (s["tokens"] or s["outcome"] not in REFUSALS or any(n["event"] == "route" for n in s["notes"]))
            ]
            size = lambda s, tokens: (len(s["ask"]["prompt"]) + tokens) * (1 + is_verified(s))
            self.open_at[t] = (
                sum(size(s, s["ask"]["max_tokens"]) + 64 for s in live),
                sum(size(s, bisect.bisect(s["times"], t)) for s in live),
            )
        return self.open_at[t]

    def ample(self, s, t, blocks=None):
        """Whether, for the last STALE_S, each block surely had room and compute to spare: three times the cache that all sessions
        could come to, and a holder that could replay them all in 3 s. Among slow peers, or behind thin uplinks, that is never sure."""
        if max(p["step"] for p in self.peers) * self.n > 1000:
            return False
        most, so_far = self.demand(t)
        most += len(s["ask"]["prompt"]) + s["ask"]["max_tokens"]
        needs = need_of(s)
        for at in [t - STALE_S] + [x for x in self.times if t - STALE_S < x <= t]:
            for block in range(*blocks or (0, self.n)):
                holders, need = self.view(s["host"], max(at, 0))[block], need_at(needs, block)
                holders = [p for p in holders if not clip(closed(p["slow"]), t - 30, t) and not p.get("is_thin")]
                replay_s = sorted(
                    (so_far * p["position"] + p["step"]) * (p["spans"][-1][3] - p["spans"][-1][2]) / 1000
                    for p in holders
                )
                if (
                    len(holders) < need
                    or sum(p["cache"] for p in holders) < 3 * most
                    # A witness cannot use the route's holder.
                    or (need == 2 and sum(sorted(p["cache"] for p in holders)[:-1]) < most)
                    or replay_s[need - 1] > 3
                ):
                    return False
        return True
