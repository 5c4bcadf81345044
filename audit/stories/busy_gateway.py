"""One gateway with a thousand streams is cut off for half a minute."""

import random
from time import sleep

from .clients import short_request
from .record import events, now
from .small import THIRDS
from .story import Story
from .swarm import World

CALLERS = 1050
# For tokens that a chain had run ahead when its caller hung up. To replay every session once would add a fifth or more.
SPARE_WORK = 0.05


class BusyGateway(Story):
    """Each block has one holder, so there are no standbys, and no position needs computing twice."""

    world = World("seeded:12", blocks=12, pins=THIRDS, step_ms=80, cache_positions=400_000, full_load=1000)
    must_meet = ["probe", "status"]

    def start_load(self):
        self.ramp = self.record.add("tight")
        self.load.draw = lambda dice: short_request(dice, tokens=(30, 50))
        for number in range(CALLERS):
            self.load.spawn(self.load.call, random.Random(f"{self.load.seed} {number}"), self.swarm.gateways[0], False)

    def acts(self):
        return [self.gateway_is_cut_off]

    def gateway_is_cut_off(self):
        self.ramp["until"] = now()
        (gateway,) = self.swarm.gateways
        gateway.cut()
        sleep(30)
        gateway.restore()
        sleep(15)

    def come_to_rest(self):
        super().come_to_rest()
        served = [session for session in self.record.all("session") if events(session, "token")]
        needed = sum(len(s["request"]["prompt"]) + len(events(s, "token")) for s in served)
        computed = sum(peer.metric("relay_peer_block_positions_total") for peer in self.swarm.peers) / self.world.blocks
        promise = f"a cut heals without replay ({computed:.0f} positions computed, {needed} needed)"
        self.expect(promise, computed <= needed * (1 + SPARE_WORK), True)
