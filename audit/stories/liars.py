"""Peers that compute wrongly, beside sessions that are all verified."""

from time import sleep

from lies import Weights

from .clients import short_request
from .record import events
from .small import HALVES, THIRDS
from .story import Story, wait_until
from .swarm import World


class Liars(Story):
    """All callers verify. Five peers hold each block, so two may lie and a third chain still be found."""

    world = World("seeded:12", blocks=12, pins=THIRDS * 3 + HALVES * 2, step_ms=10, full_load=8)
    must_meet = ["liar that was named", "witness"]

    def start_load(self):
        self.weights = Weights(self.swarm.relay, self.world.model, self.swarm.out / "weights")
        self.load.start(callers=0, verifying=6)

    def acts(self):
        return [self.lasting_lies, self.passing_lies, self.liar_and_crash, self.ordinary_session_is_lied_to]

    def corrupt(self, peer):
        """Makes one weight wrong by about 1%, unlike any other liar's. Returns what puts it right again."""
        self.record.add("lie", node=peer.name, peer=peer.peer)
        return self.weights.corrupt(peer.process.pid, self.dice.randrange(*peer.blocks), self.dice.uniform(1.005, 1.02))

    def lasting_lies(self):
        for count in (1, 2):
            cures = [self.corrupt(peer) for peer in self.busiest(count)]
            sleep(15)
            for cure in cures:
                cure()
            sleep(5)

    def passing_lies(self):
        """Each is over in about one step, so the liar may well pass its exam."""
        for _ in range(5):
            cure = self.corrupt(*self.busiest(1))
            sleep(0.1)
            cure()
            sleep(8)

    def liar_and_crash(self):
        liar, victim = self.busiest(2)
        cure = self.corrupt(liar)
        victim.kill()
        sleep(15)
        cure()
        victim.restore()
        sleep(5)

    def ordinary_session_is_lied_to(self):
        """It cannot be exact, so it is judged apart: once the liar's hop is replayed, it must end in an error."""
        request = short_request(self.dice, tokens=(200, 200))
        session = self.ask_in_background(request)
        session["type"] = "deceived session"
        wait_until(lambda: events(session, "token"), 30)
        last_hop = events(session, "route")[-1]["chain"][-1][0]
        (liar,) = (peer for peer in self.swarm.peers if peer.peer == last_hop and peer.blocks)
        self.corrupt(liar)
        sleep(2)
        liar.kill()
        wait_until(lambda: "ended" in session, 60)
        endings = [event.get("code", "done") for event in events(session, "done", "error")]
        self.expect("a lie that is replayed ends an ordinary session", endings, ["failed"])
