"""Steering and hidden states that an idle swarm refuses. Each story has network namespaces of its own."""

import json
import sys

import numpy as np
import pytest
from harness import reference
from test_public import found, gateway_on, hold
from world import all_at_once

POST = """
import sys, urllib.error, urllib.request as web
try:
    print(web.urlopen(sys.argv[1], sys.stdin.buffer.read()).status)
except urllib.error.HTTPError as error:
    print(error.code, error.read().decode())
"""
# In the middle of the magnitudes that mark a row as a known-answer test's.
RESERVED = 2.375


class CalledFull(Exception):
    pass


def status_of(gateway, path, **body):
    url = f"{gateway.latest('ready')['http']}/v1/{path}"
    status, _, error = gateway.machine.run(sys.executable, "-c", POST, url, input=json.dumps(body)).partition(" ")
    if int(status) == 503:
        raise CalledFull(error)
    return int(status)


def steering_that_block_1_makes_reserved(model, prompt):
    """A vector to add after block 0, at the prompt's last position."""
    wanted, vector = np.random.default_rng(1).choice([-RESERVED, RESERVED], 32), np.zeros(32)
    for _ in range(100):
        changes = [{"block": 0, "add": vector.tolist(), "positions": [len(prompt) - 1]}]
        miss = wanted - reference(prompt, 1, model, hidden_states=[1], interventions=changes)["hidden_states"][0][len(prompt) - 1]
        if np.abs(miss).max() < 0.1:
            return changes
        vector += 0.6 * miss
    raise AssertionError("no such vector was found")


def a_steered_prompt_is_answered_or_called_invalid(world):
    model, prompt = "seeded:4", list(b"Lantern")
    changes = steering_that_block_1_makes_reserved(model, prompt)
    user = found(world, model=model)
    hold(world, user, "0..2", "2..4")
    gateway = gateway_on(world, user, "--no-verify")
    assert status_of(gateway, "completions", prompt=prompt, max_tokens=3, interventions=changes) in (200, 400, 500)


def two_blocks_hidden_states_are_given_where_each_alone_fits(world):
    user = found(world, model="seeded:6")
    hold(world, user, "0..6", "3..6", args="--cache-positions 2048")
    gateway = gateway_on(world, user)
    # A request that finds the second holder late goes on without it, and so in one piece.
    for first in range(10):
        assert status_of(gateway, "hidden_states", prompt=[(first + it) % 256 for it in range(1500)], blocks=[1, 4]) == 200


STORIES = [
    pytest.param(
        a_steered_prompt_is_answered_or_called_invalid,
        marks=pytest.mark.xfail(strict=True, raises=CalledFull, reason="journal/bugs/steering-a-vector-makes-honest-peers-dispute.md"),
    ),
    pytest.param(
        two_blocks_hidden_states_are_given_where_each_alone_fits,
        marks=pytest.mark.xfail(
            strict=True, raises=CalledFull, reason="journal/bugs/verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md"
        ),
    ),
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_in_an_idle_swarm(running, story):
    running(story)
