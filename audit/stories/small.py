"""Swarms of 3 to 20 peers, where one fault takes much of the swarm, and where peers are slow or sessions long."""

import random
from time import sleep

import strangers

from .clients import short_request
from .record import events
from .story import Story, wait_until
from .swarm import Node, World, authorization

HARMS = (Node.kill, Node.pause, Node.cut, Node.mute, Node.leave)
THIRDS = [(0, 4), (4, 8), (8, 12)]
HALVES = [(0, 6), (6, 12)]


class SmallStory(Story):
    must_meet = ["repair", "hole", "leaver", "old disk", "empty disk", "session that outlived every node", "status"]

    def acts(self):
        return [self.each_harm_in_turn, self.storm, self.swarm_restarts, self.power_cut]

    def settle(self):
        """A peer that could reach nobody is started again, as its owner would."""

        def all_serve():
            for peer in self.swarm.peers:
                if peer.is_locked_out:
                    peer.restore()
            return all(peer.state == "up" and peer.blocks for peer in self.swarm.peers)

        wait_until(all_serve, 30)

    def each_harm_in_turn(self):
        """Each lasts longer than the 10 s, so that only a repair keeps the promise."""
        for number, harm in enumerate(HARMS):
            (peer,) = self.busiest(1)
            harm(peer)
            sleep(12)
            peer.restore(wipe=number > 0)
            self.settle()
            sleep(3)
        # These are back before anyone can have forgotten them.
        for wipe in (False, True):
            (peer,) = self.busiest(1)
            peer.kill()
            peer.restore(wipe)
            self.settle()
            sleep(4)

    def storm(self):
        """Faults overlap, and may leave holes. Nobody is told to leave, as there may be nobody to hand over to."""
        harmed = []
        for _ in range(14):
            if len(harmed) == 2:
                harmed.pop(self.dice.randrange(2)).restore(wipe=self.dice.random() < 0.5)
            if victims := self.busiest(2):
                harmed.append(self.dice.choice(victims))
                self.dice.choice(HARMS[:-1])(harmed[-1])
            sleep(self.dice.uniform(0.3, 6))
        self.restore(harmed)
        self.settle()
        sleep(10)

    def swarm_restarts(self):
        """Only the clients stay. The nodes come back on their old disks without `--join`, the founder last."""
        nodes = self.swarm.bootstraps + self.swarm.peers
        for node in nodes:
            node.kill()
        sleep(15)
        for node in reversed(nodes):
            node.start(join=[])
            sleep(0.2)
        self.settle()
        sleep(15)

    def power_cut(self):
        """The gateways go too, and every second peer loses its disk."""
        for node in self.swarm.nodes:
            node.kill()
        sleep(3)
        self.swarm.founder.start(join=[])
        self.swarm.founder.listening.wait(30)
        self.restore(self.swarm.nodes[1:])
        self.settle()
        sleep(15)


class Trio(SmallStory):
    """No bootstrap node: the founder serves, and fails, like the others."""

    world = World("seeded:12", blocks=12, pins=[(0, 12)] * 3, bootstraps=0, step_ms=10, full_load=8)

    def start_load(self):
        self.load.start(callers=6, verifying=1)


class Friends(SmallStory):
    """Twenty peers that choose their own blocks."""

    world = World("seeded:24", blocks=24, pins=[], free_spans=(4, 6, 8, 12) * 5, step_ms=10, full_load=24)

    def start_load(self):
        self.load.start(callers=16, verifying=2)

    def acts(self):
        return [self.strangers_attack, *super().acts()]

    def strangers_attack(self):
        targets = [node.host.ip for node in (self.swarm.founder, *self.busiest(4))]
        dice = random.Random(self.dice.random())
        with strangers.siege(targets, self.swarm.gateways[0].host.ip, dice, authorization()) as answers:
            sleep(20)
        self.expect("a malformed request is the caller's error", [a for a in answers if not 400 <= a[1] < 500], [])


class Slow(SmallStory):
    """A token takes 1.8 to 3.6 s, which is longer than a failure detector might wait."""

    world = World(
        "seeded:12", blocks=12, pins=THIRDS * 2 + HALVES, step_ms=150, position_ms=1, slowness=(1, 2), full_load=4
    )

    def start_load(self):
        self.load.start(callers=4, draw=lambda dice: short_request(dice, tokens=(8, 20)))

    def tell(self):
        # Peers this slow can always be short of compute, so `capacity` and `busy` are not doubted here.
        self.record.add("tight", until=float("inf"))
        super().tell()


class LongPrompts(Story):
    """6,000 positions take 36 s on each of three hops. Short sessions beside them keep all their promises."""

    world = World("seeded:12", blocks=12, pins=THIRDS * 3, step_ms=5, position_ms=1.5, full_load=0)
    must_meet = ["prefill of over 30 s", "repair", "replay that was told"]

    def start_load(self):
        """The first act needs an idle swarm."""

    def acts(self):
        return [self.idle_swarm, self.prefill_is_harmed, self.long_session_is_harmed, self.standbys_die_too]

    def ask(self, length, gateway=None, tokens=8):
        request = short_request(self.dice) | {"max_tokens": tokens}
        request["prompt"] = [self.dice.randrange(256) for _ in range(length)]
        return self.ask_in_background(request, gateway)

    def harm_hop(self, session, place, harm):
        for route in events(session, "route")[-1:]:
            for peer in self.swarm.peers:
                if peer.peer == route["chain"][place][0] and peer.state == "up":
                    harm(peer)

    def finish(self, *sessions):
        wait_until(lambda: all("ended" in session for session in sessions), 130)
        self.restore(self.swarm.peers)
        self.expect("long prompts are seen through", [s["id"] for s in sessions if not events(s, "done")], [])

    def idle_swarm(self):
        self.finish(self.ask(6000), self.ask(6000, self.swarm.gateways[0]))
        self.record.add("tight", until=float("inf"))
        self.load.start(callers=2)

    def prefill_is_harmed(self):
        """One fault comes before the 30 s in which a session may still be refused, and one after."""
        session = self.ask(6000, self.swarm.gateways[0])
        sleep(15)
        self.harm_hop(session, 1, Node.kill)
        sleep(20)
        self.harm_hop(session, 0, Node.pause)
        self.finish(session)

    def long_session_is_harmed(self):
        session = self.ask(3000, tokens=200)
        wait_until(lambda: len(events(session, "token")) >= 20 or "ended" in session, 90)
        self.harm_hop(session, -1, Node.cut)
        self.finish(session)

    def standbys_die_too(self):
        """All holders of the middle blocks restart, so that only a replay of 12 s can help."""
        session = self.ask(2000, tokens=100)
        wait_until(lambda: len(events(session, "token")) >= 5 or "ended" in session, 90)
        holders = [peer for peer in self.swarm.peers if peer.holds(5)]
        for peer in holders:
            peer.kill()
        self.restore(holders)
        self.finish(session)


class LongAnswers(Story):
    """Nothing fails, but the KV caches cannot hold all that is asked. The swarm must refuse some, and starve none."""

    world = World("seeded:12", blocks=12, pins=THIRDS, step_ms=0.5, cache_positions=4096, full_load=0)
    must_meet = ["refusal"]

    def start_load(self):
        self.record.add("tight", until=float("inf"))

    def acts(self):
        return [self.answers_grow, self.newcomers_keep_coming]

    def ask(self, tokens, gateway=None):
        return self.ask_in_background(short_request(self.dice, tokens=(tokens, tokens)), gateway)

    def answers_grow(self):
        sessions = []
        for gateway in (None, None, self.swarm.gateways[0]):
            sessions.append(self.ask(3000, gateway))
            sleep(1)
        wait_until(lambda: all("ended" in session for session in sessions), 100)

    def newcomers_keep_coming(self):
        for number in range(40):
            self.ask(900, self.swarm.gateways[0] if number % 2 else None)
            sleep(0.25)
