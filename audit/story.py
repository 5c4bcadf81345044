"""The faults, in order. Sleeps are how long a fault lasts; each act begins only once the load is full."""

import collections
import random
from time import sleep

from clients import Load
from record import events, now
from swarm import Node

FULL_LOAD = 300
# Room for about a third of the sessions.
SMALL_CACHE = 10_000
STATUS_EVERY_S = 5


def wait_until(condition, limit_s):
    """Goes on after the limit regardless: the checks judge what that left in the record."""
    deadline = now() + limit_s
    while not condition() and now() < deadline:
        sleep(0.25)


class Story:
    def __init__(self, swarm, seed):
        self.swarm, self.record = swarm, swarm.record
        self.load = Load(swarm, seed)
        self.dice = random.Random(seed)

    def tell(self):
        self.swarm.start()
        wait_until(lambda: all(peer.blocks for peer in self.swarm.peers), 30)
        self.load.start()
        self.load.spawn(self.ask_status)
        acts = [self.peers_fail, self.bootstraps_fail, self.gateways_fail, self.block_is_lost, self.hole_is_filled]
        for act in [*acts, self.one_holder_is_left]:
            wait_until(lambda: len(self.load.streaming()) >= FULL_LOAD, 40)
            peers = sum(peer.state == "up" and peer.blocks is not None for peer in self.swarm.peers)
            line = self.record.add("act", name=act.__name__, open=len(self.load.streaming()), peers=peers)
            print("{t:6.1f} s  {name}: {open} sessions streaming, {peers} peers serving".format(**line), flush=True)
            act()
            wait_until(lambda: all(peer.state == "up" and peer.blocks for peer in self.swarm.peers), 10)
        self.come_to_rest()

    def ask_status(self):
        while not self.load.closing.wait(STATUS_EVERY_S):
            asked = now()
            listed = [peer["peer"] for peer in self.swarm.status().get("peers", [])]
            self.record.add("status", asked=asked, listed=listed)

    def busiest(self, count):
        chains = [route["chain"] for session in self.load.streaming() for route in events(session, "route")[-1:]]
        hops = collections.Counter(hop[0] for chain in chains for hop in chain)
        return sorted((peer for peer in self.swarm.peers if peer.state == "up"), key=lambda p: -hops[p.peer])[:count]

    def restore(self, nodes):
        for number, node in enumerate(nodes):
            node.restore(wipe=number % 2 == 1)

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

    def come_to_rest(self):
        wait_until(lambda: not any(thread.is_alive() for thread in self.load.threads), 120)
        sleep(2)
        serving = {peer.peer: peer.blocks for peer in self.swarm.pinned if peer.state == "up"}
        still_open = {node.name: node.metric("relay_gateway_open_sessions") for node in self.swarm.gateways}
        still_open |= {node.name: node.metric("relay_peer_hops") for node in self.swarm.peers if node.state == "up"}
        self.record.add("rest", status=self.swarm.status(), serving=serving, still_open=still_open)
