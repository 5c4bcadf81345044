"""A session that would pause at the loss of a peer keeps a warm standby, where the swarm has a holder to spare."""

import json
import time

from harness import scrape

# The prompt's replay takes 4 s, and a token 80 ms.
COSTS, PROMPT, BLOCKS = "--step-ms 10 --position-ms 1", 500, 8
# A session looks for standbys about every 12 s.
TWO_REVIEWS_AND_A_REPLAY = 30


class StaysCold(Exception):
    pass


def test_a_peer_that_is_back_from_a_crash_gets_a_standby(swarm, tmp_path):
    serve = lambda name: swarm.serve(f"0..{BLOCKS}", f"{COSTS} --data {tmp_path / name}")
    peers = {name: serve(name) for name in ("ada", "ben")}
    gateway = swarm.gateway()

    def events(prompt, max_tokens):
        with gateway.post(prompt=prompt, max_tokens=max_tokens, stream=True) as response:
            yield from (json.loads(line.partition(b": ")[2]) for line in response if b"{" in line)

    # A short answer loses its peer, and has ended long before that is back.
    short = events([1], 40)
    used = next(event for event in short if event.get("event") == "route")["chain"][0][0]
    name = next(name for name, peer in peers.items() if peer.peer == used)
    next(event for event in short if "choices" in event)
    peers[name].kill()
    killed = time.monotonic()
    *rest, last = short
    assert last["choices"][0]["finish_reason"] == "length"
    assert any(event.get("event") == "route" for event in rest), "the answer must meet the fault"
    time.sleep(max(0, killed + 10 - time.monotonic()))
    peers[name] = serve(name)
    assert peers[name].peer == used

    # One peer is in the next answer's route, and the other should have its standby.
    is_warm = lambda peer: scrape(peer.metrics)["relay_peer_block_positions_total"] >= PROMPT * BLOCKS
    asked = time.monotonic()
    for _ in events([2] * PROMPT, 2000):
        if all(map(is_warm, peers.values())):
            break
        if time.monotonic() > asked + TWO_REVIEWS_AND_A_REPLAY:
            raise StaysCold
    assert all(map(is_warm, peers.values()))
