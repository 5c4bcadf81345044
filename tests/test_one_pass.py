"""Several choices, endings or blocks take one pass over their prompt, by the peers' own count."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import PATIENCE, Swarm, as_float32, reference, scrape, until
from relay_chain import Client

LENGTH, BLOCKS, PAGE = 300, list(range(8)), 64
# Peers also test themselves and each other, with a few positions each time.
TESTS = 30


def prompt_of(seed):
    return np.random.default_rng(seed).integers(256, size=LENGTH).tolist()


def positions(*peers):
    return sum(scrape(peer.metrics)["relay_peer_block_positions_total"] for peer in peers) / len(BLOCKS)


@pytest.fixture(scope="module")
def counted():
    """A gateway whose swarm has no holder to spare for standbys. Its `cost` gives a call's result, and the positions that it took."""
    with Swarm() as swarm:
        peers = [swarm.serve(blocks, "--position-ms 0.05") for blocks in ["0..3", "3..8"]]
        gateway = swarm.gateway()

        def cost(call):
            before = positions(*peers)
            return call(), positions(*peers) - before

        gateway.cost = cost
        yield gateway


def test_choices(counted):
    prompt = prompt_of(1)
    answer, cost = counted.cost(lambda: json.load(counted.post(prompt=prompt, max_tokens=3, n=8, seed=0, temperature=1)))
    assert [it["digest"] for it in answer["choices"]] == [reference(prompt, 3, seed=seed, temperature=1)["digest"] for seed in range(8)]
    assert LENGTH <= cost < LENGTH + 8 * 3 + TESTS
    assert answer["usage"]["prompt_tokens_details"]["cached_tokens"] == 0


def test_endings_in_one_request_or_in_several(counted):
    client, prompt, endings = Client(counted.url), prompt_of(2), [[1], [2, 3], [2, 4], [5, 6, 7]]
    expected = [np.float32(reference(prompt + it, 0, echo=True, logprobs=True)["logprobs"][1:]) for it in endings]
    scores, cost = counted.cost(lambda: client.score_endings(prompt, endings[:3]))
    assert scores.tolist() == [it[LENGTH - 1 :].sum() for it in expected[:3]] and LENGTH <= cost < LENGTH + 8 + TESTS
    scores, cost = counted.cost(lambda: client.score(prompt + endings[3]))
    assert np.array_equal(scores, expected[3]) and cost < PAGE + TESTS


def test_hidden_states(counted):
    states, cost = counted.cost(lambda: Client(counted.url).hidden_states(prompt_of(3)))
    assert states.tolist() == as_float32(reference(prompt_of(3), 0, hidden_states=BLOCKS)["hidden_states"])
    assert LENGTH <= cost < LENGTH + TESTS


def test_a_witness_with_little_memory_gives_the_blocks_in_several_passes(swarm):
    swarm.serve("0..8", "--cache-positions 640")
    swarm.serve("0..8")
    expected = reference(prompt_of(4), 0, hidden_states=BLOCKS)["hidden_states"]
    assert Client(swarm.gateway().url).hidden_states(prompt_of(4), verify=True).tolist() == as_float32(expected)


def test_all_three_stay_exact_while_a_peer_is_killed_in_their_pass(swarm):
    # It would need 3.6 s for each.
    victim = swarm.serve("2..6", "--position-ms 3")
    swarm.serve("0..2")
    swarm.serve("6..8")
    client, (first, second, third) = Client(swarm.gateway().url), map(prompt_of, range(3))
    with ThreadPoolExecutor() as pool:
        before = positions(victim)
        states = pool.submit(client.hidden_states, first)
        scores = pool.submit(client.score_endings, second, [[1], [2]])
        texts = pool.submit(client.generate, third, 4, n=2, temperature=0)
        until(lambda: positions(victim) > before + 10)
        victim.kill()
        assert not any(answer.done() for answer in (states, scores, texts)), "each must meet the fault"
        swarm.serve("2..6")
        assert states.result(PATIENCE).tolist() == as_float32(reference(first, 0, hidden_states=BLOCKS)["hidden_states"])
        expected = [reference([*second, last], 0, echo=True, logprobs=True)["logprobs"][-1] for last in (1, 2)]
        assert scores.result(PATIENCE).tolist() == as_float32(expected)
        assert texts.result(PATIENCE) == [bytes(reference(third, 4)["tokens"]).decode(errors="replace")] * 2
