"""What all stories share. Sleeps are how long a fault lasts; each act begins only once the load is full."""

import collections
import random
from time import sleep

from .clients import Load
from .record import events, now

STATUS_EVERY_S = 5


def wait_until(condition, limit_s):
    """Goes on after the limit regardless: the checks judge what that left in the record."""
    deadline = now() + limit_s
    while not condition() and now() < deadline:
        sleep(0.25)


class Story:
    """A subclass gives the `world`, `start_load`, the `acts`, and what the record `must_meet` to count as whole."""

    def __init__(self, swarm, seed):
        self.swarm, self.record = swarm, swarm.record
        self.load = Load(swarm, seed)
        self.dice = random.Random(seed)

    def tell(self):
        self.swarm.start()
        wait_until(lambda: all(peer.blocks for peer in self.swarm.peers), 30)
        self.start_load()
        self.load.spawn(self.ask_status)
        for act in self.acts():
            wait_until(lambda: len(self.load.streaming()) >= self.swarm.world.full_load, 40)
            peers = sum(peer.state == "up" and peer.blocks is not None for peer in self.swarm.peers)
            line = self.record.add("act", name=act.__name__, open=len(self.load.streaming()), peers=peers)
            news = "{name}: {open} sessions streaming, {peers} peers serving".format(**line)
            print(f"{line['t']:6.1f} s  {self.swarm.out.name}, {news}", flush=True)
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

    def ask_in_background(self, request, gateway=None):
        """Returns the session's line while it is still running."""
        if gateway:
            self.load.spawn(self.load.ask_gateway, request, gateway)
        else:
            self.load.spawn(self.load.ask_generate, request, self.swarm.entrances())
        wait_until(lambda: any(s["request"] is request for s in self.record.all("session")), 10)
        return next(s for s in self.record.all("session") if s["request"] is request)

    def expect(self, promise, got, expected):
        self.record.add("probe", promise=promise, got=got, expected=expected)

    def restore(self, nodes):
        for number, node in enumerate(nodes):
            node.restore(wipe=number % 2 == 1)

    def come_to_rest(self):
        self.load.closing.set()
        wait_until(lambda: not any(thread.is_alive() for thread in self.load.threads), 120)
        sleep(2)
        serving = {peer.peer: peer.blocks for peer in self.swarm.pinned if peer.state == "up"}
        still_open = {node.name: node.metric("relay_gateway_open_sessions") for node in self.swarm.gateways}
        still_open |= {node.name: node.metric("relay_peer_hops") for node in self.swarm.peers if node.state == "up"}
        self.record.add("rest", status=self.swarm.status(), serving=serving, still_open=still_open)
