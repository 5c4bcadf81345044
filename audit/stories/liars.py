"""Peers that compute wrongly. No flag makes one, so the audit overwrites a weight in its own peers' memory."""

import contextlib
import json
import pathlib
import struct
import subprocess
from time import sleep

from clients import short_request
from record import events
from small import HALVES, THIRDS
from story import Story, wait_until
from swarm import World


class Liars(Story):
    """All callers verify. Five peers hold each block, so two may lie and a third chain still be found."""

    world = World("seeded:12", blocks=12, pins=THIRDS * 3 + HALVES * 2, step_ms=10, full_load=8)
    must_meet = ["liar that was named", "witness"]

    def start_load(self):
        folder = self.swarm.out / "weights"
        subprocess.run([self.swarm.relay, "export", "--quiet", f"--model={self.world.model}", folder], check=True)
        self.weights = (folder / "model.safetensors").read_bytes()
        self.load.start(callers=0, verifying=6)

    def acts(self):
        return [self.lasting_lies, self.passing_lies, self.liar_and_crash, self.ordinary_session_is_lied_to]

    def norm_weights(self, block):
        """The first 16 bytes of a tensor that peers keep as it is."""
        (size,) = struct.unpack_from("<Q", self.weights)
        tensor = json.loads(self.weights[8 : 8 + size])[f"model.layers.{block}.input_layernorm.weight"]
        return self.weights[8 + size + tensor["data_offsets"][0] :][:16]

    def corrupt(self, peer):
        """Makes one weight wrong by about 1%, unlike any other liar's. Returns what puts it right again."""
        right = self.norm_weights(self.dice.randrange(*peer.blocks))
        wrong = struct.pack("<f", struct.unpack_from("<f", right)[0] * self.dice.uniform(1.005, 1.02))
        self.record.add("lie", node=peer.name, peer=peer.peer)
        places = list(find_in_memory(peer.process.pid, right))
        write_to_memory(peer.process.pid, places, wrong)
        return lambda: write_to_memory(peer.process.pid, places, right)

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


def find_in_memory(pid, wanted):
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for mapping in pathlib.Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions = mapping.split()[:2]
            start, end = (int(address, 16) for address in addresses.split("-"))
            if permissions.startswith("rw"):
                memory.seek(start)
                # The peer runs on, and may have unmapped this since. Its weights stay.
                with contextlib.suppress(OSError):
                    if (offset := memory.read(end - start).find(wanted)) >= 0:
                        yield start + offset


def write_to_memory(pid, places, content):
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for place in places:
            memory.seek(place)
            memory.write(content)
