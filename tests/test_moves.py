"""Peers that choose their own blocks, under answers that wait."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import MODEL, Process, proof, reference, run, until

ANSWERS, TOKENS = 6, 300


def test_a_spare_peer_becomes_the_second_holder_that_its_own_sessions_wait_for(swarm):
    lost, _ = [swarm.serve("4..8", "--step-ms 10") for _ in range(2)]
    third = swarm.serve("4..8", "--step-ms 10")
    for _ in range(3):
        assert swarm.keep(Process(f"serve --join {swarm.join} --span 4 --step-ms 10")).until("serving")["blocks"] == [0, 4]
    gateway = swarm.gateway("--verify --draft none --stall-timeout 45")

    def answer(seed):
        options = {"prompt": [seed], "seed": seed, "max_tokens": TOKENS, "temperature": 1}
        return proof(gateway.openai.completions.create(model=MODEL, timeout=150, **options).choices[0])

    with ThreadPoolExecutor(ANSWERS) as pool:
        answers = pool.map(answer, range(ANSWERS))
        until(lambda: gateway.metric("gateway_first_token_seconds_count") == ANSWERS)
        lost.kill(), third.kill()
        assert list(answers) == [reference([seed], TOKENS, seed=seed, temperature=1) for seed in range(ANSWERS)]
    peers = json.loads(run("status", "--json", "--join", swarm.join).stdout)["peers"]
    assert sum(peer["blocks"] == [0, 4] for peer in peers) == 2
