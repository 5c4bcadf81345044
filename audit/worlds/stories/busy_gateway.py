"""The story of a gateway that has far more sessions than any other."""

from asyncio import sleep
from random import Random

from .cast import Setting
from .small import THIRDS
from .story import Act, Story

CALLERS = 1050
# For tokens that a chain had run ahead when its caller hung up. To replay every session once would add a fifth or more.
SPARE_WORK = 0.05


class BusyGateway(Story):
    """One gateway with a thousand streams is cut off for half a minute.

    Each block has one holder, so there are no standbys, and no position needs computing twice.
    """

    setting = Setting("seeded:12", blocks=12, pins=THIRDS, step_ms=80, cache_positions=400_000, full_load=1000)
    must_meet = ("probe", "status")
    tokens = (30, 50)

    def start_load(self) -> None:
        self.ramp = self.begin("tight")
        for number in range(CALLERS):
            self.spawn(self.call(Random(f"{self.w.seed} {number}"), self.gateways[0]))

    def acts(self) -> list[Act]:
        return [self.gateway_is_cut_off]

    async def gateway_is_cut_off(self) -> None:
        self.ramp[1] = self.w.now()
        await self.harm("cut", self.gateways)
        await sleep(30)
        await self.restore_all(self.gateways)
        await sleep(15)

    async def come_to_rest(self) -> None:
        await super().come_to_rest()
        needed = sum(len(s["ask"]["prompt"]) + len(s["tokens"]) for s in self.w.sessions if s["tokens"])
        computed = sum([await self.metric(peer, "relay_peer_block_positions_total") for peer in self.peers]) / self.w.n
        what = f"a cut did not heal without replay ({computed:.0f} positions computed, {needed} needed)"
        self.w.expect("B3", what, computed <= needed * (1 + SPARE_WORK), True)
