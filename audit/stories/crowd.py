"""A hundred peers under hundreds of sessions."""

import random
from time import sleep

from .record import now
from .story import Story, wait_until
from .swarm import Node, World

# Two ways to tile the model, so that a lost span is often replaced by parts of others.
PINS = [(0, 6), (6, 12), (12, 18), (18, 24), (0, 8), (8, 16), (16, 24)]
# Room for about a third of the sessions.
SMALL_CACHE = 10_000


class Crowd(Story):
    world = World(
        "seeded:24",
        blocks=24,
        pins=[PINS[n % len(PINS)] for n in range(92)],
        free_spans=(6,) * 12,
        bootstraps=3,
        gateways=2,
        step_ms=20,
        full_load=300,
        few_holders=False,
    )
    must_meet = ["hole", "lone holder", "stall for capacity", "witness", "leaver", "old disk", "empty disk", "status"]

    def start_load(self):
        self.load.start(callers=120, verifying=8)

    def acts(self):
        faults = [self.peers_fail, self.bootstraps_fail, self.gateways_fail]
        return [*faults, self.block_is_lost, self.hole_is_filled, self.one_holder_is_left]

    def peers_fail(self):
        for harm in (Node.kill, Node.pause, Node.cut, Node.mute, Node.leave):
            for peer in self.busiest(4):
                harm(peer)
            sleep(2)
        # These are back before anyone can have forgotten them.
        bounced = self.busiest(6)
        for peer in bounced:
            peer.kill()
        self.restore(bounced)
        sleep(9)
        self.restore(self.swarm.peers)

    def bootstraps_fail(self):
        founder, second, third = self.swarm.bootstraps
        for node in self.swarm.bootstraps:
            node.kill()
        victims = self.busiest(6)
        for peer in victims:
            peer.kill()
        sleep(6)
        # Each is at once some newcomers' only way in, and must not tell them that the swarm is empty.
        for node, join, wipe in ((founder, [], False), (second, [founder], True), (third, [founder], False)):
            node.start(join, wipe)
            node.listening.wait(30)
            for _ in range(3):
                self.load.spawn(self.load.generate, random.Random(self.dice.random()), [node])
        self.restore(victims)
        sleep(3)

    def gateways_fail(self):
        first, second = self.swarm.gateways
        first.kill()
        second.cut()
        first.restore()
        sleep(8)
        second.restore()
        first.pause()
        sleep(4)
        first.restore()
        sleep(7)

    def block_is_lost(self):
        """Nobody can move in. One holder comes back with room for all, then one with too little."""
        tight = self.record.add("tight")
        holders = [peer for peer in self.swarm.pinned if peer.holds(9)]
        for peer in self.swarm.free:
            peer.kill()
        for number, peer in enumerate(holders):
            (Node.kill, Node.pause, Node.cut)[number % 3](peer)
        sleep(12)
        roomy, small = holders[0], holders[3]
        roomy.restore(wipe=True)
        sleep(13)
        tight["short_from"] = now()
        roomy.kill()
        small.start(self.swarm.entrances(), cache=SMALL_CACHE)
        sleep(18)
        self.restore(self.swarm.peers)
        tight["until"] = now()
        sleep(5)

    def hole_is_filled(self):
        """Every holder of a block dies, and the free peers are left to notice."""
        tight = self.record.add("tight")
        for peer in self.swarm.peers:
            if peer.holds(20):
                peer.kill()
        sleep(14)
        self.restore(self.swarm.peers)
        tight["until"] = now()
        # In a verified session that met a hole, one chain may be far ahead. The next act needs none such.
        verified = [session for session in self.record.all("session") if session["verify"]]
        wait_until(lambda: all("ended" in session for session in verified), 60)

    def one_holder_is_left(self):
        """Enough for ordinary sessions, and too few for verified ones. Nobody can move in."""
        tight = self.record.add("tight")
        for peer in self.swarm.free + [peer for peer in self.swarm.pinned if peer.holds(3)][1:]:
            peer.kill()
        sleep(15)
        self.load.closing.set()
        self.restore(self.swarm.peers)
        tight["until"] = now()
