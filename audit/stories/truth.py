"""What was really so at each moment, from the faults that the audit dealt and the peers' own `serving` events."""

import collections
import math

from reference import reference

from .swarm import World


def overlaps(spells, start, end):
    return any(since <= end and start <= until for since, until in spells)


def spells_of(changes):
    """Turns (time, whether) into the (since, until) during which it was so."""
    spells = []
    for t, whether in changes:
        running = spells and spells[-1][1] == math.inf
        if whether and not running:
            spells.append((t, math.inf))
        elif running and not whether:
            spells[-1] = (spells[-1][0], t)
    return spells


class Truth:
    def __init__(self, record, answers):
        self.record, self.answers = record, answers
        self.world = World(**record.all("world")[0]["fields"])
        self.must_meet = record.all("world")[0]["must_meet"]
        every_block = range(self.world.blocks)
        self.sessions = record.all("session")
        self.end = record.all("rest")[0]["t"]
        self.changes = collections.defaultdict(list)
        self.holdings = []
        # The checks count here how often they let `capacity` pass, and why.
        self.excuses = collections.Counter()
        self.faults = collections.defaultdict(list)
        held, peers, reachable = {}, {}, {}
        unheld, thin, dark = [], [], []
        for line in record.all("node"):
            if line["t"] > self.end:
                break
            changes = self.changes[line["node"]]
            if line["state"] in ("down", "paused", "cut") and changes[-1][1] != line["state"]:
                self.faults[line["peer"]].append(line["t"])
            changes.append((line["t"], line["state"]))
            held[line["node"]] = range(*line["blocks"]) if line["blocks"] and line["state"] == "up" else ()
            peers[line["node"]] = line["peer"]
            self.holdings.append((line["t"], {peers[node]: blocks for node, blocks in held.items() if blocks}))
            unheld.append((line["t"], set(every_block).difference(*held.values())))
            holders = collections.Counter(block for blocks in held.values() for block in blocks)
            thin.append((line["t"], {block for block in every_block if holders[block] < 2}))
            reachable[line["node"]] = line["state"] == "up" and not line["node"].startswith("gateway")
            dark.append((line["t"], not any(reachable.values())))
        # When no node was there to answer a gateway.
        self.dark = spells_of(dark)
        self.holes = spells_of(unheld)
        self.holes_at = [spells_of((t, block in blocks) for t, blocks in unheld) for block in every_block]
        # Fewer than the two holders that a verified session needs.
        self.thin = spells_of(thin)
        self.lone = [spell for spell in self.thin if not overlaps(self.holes, *spell)]
        self.thin_at = [spells_of((t, block in blocks) for t, blocks in thin) for block in every_block]
        self.tight = [(line["t"], line["until"]) for line in record.all("tight")]
        self.short = [(line["short_from"], line["until"]) for line in record.all("tight") if "short_from" in line]

    def spells(self, node, *states):
        return spells_of((t, state in states) for t, state in self.changes[node])

    def holders(self, block, since, until):
        """Each set of peers that held it at some time in between."""
        before = [held for t, held in self.holdings if t < since][-1:]
        for held in before + [held for t, held in self.holdings if since <= t <= until]:
            yield {peer for peer, blocks in held.items() if block in blocks}

    def uncovered(self, session):
        return self.thin if session["verify"] else self.holes

    def prompt(self, session):
        return self.answers[session["id"]].get("prompt") or session["request"]["prompt"]

    def prefill_s(self, session):
        """What its prompt alone takes through idle peers, one block after another."""
        return len(self.prompt(session)) * self.world.position_ms * self.world.blocks / 1000

    def ended(self, session):
        return session.get("ended", self.end)

    def lost_its_gateway(self, session):
        return overlaps(self.spells(session["door"], "down", "starting"), session["t"], self.ended(session) - 0.001)


def reference_answers(relay, record):
    sessions = record.all("session")
    answers = reference(relay, record.all("world")[0]["fields"]["model"], [s["request"] for s in sessions])
    return {s["id"]: answer for s, answer in zip(sessions, answers, strict=True)}
