"""While a whole chain of peers is missed, a newcomer's last hop holds it back for a few seconds."""

import json
import subprocess
import time

import pytest
from harness import ENVIRONMENT, RELAY, reference, until

LEAST_PROBATION_S = 3


class Fled(Exception):
    pass


def ask(swarm, prompt):
    """The seconds from the first route to the first token, and the last hops that were tried."""
    args = f"--json generate --join {swarm.join} --ids {','.join(map(str, prompt))} --max-tokens 1"
    with subprocess.Popen([RELAY, *args.split()], env=ENVIRONMENT, stdout=subprocess.PIPE) as session:
        said = [(time.monotonic(), json.loads(line)) for line in session.stdout]
    assert said[-1][1].get("digest") == reference(prompt, 1)["digest"]
    routes = [(at, line["chain"][-1][0]) for at, line in said if line["event"] == "route"]
    return said[-1][0] - routes[0][0], {peer for _, peer in routes}


@pytest.mark.xfail(strict=True, raises=Fled, reason="journal/bugs/admission-a-tiny-prompt-flees-its-probation.md")
def test_a_prompt_of_one_token_waits_out_one_probation_like_any_other(swarm):
    chain = [swarm.serve(blocks) for blocks in ["0..2", "2..5", "5..8"]]
    for blocks in ["0..4", "4..8", "4..8", "4..8"]:
        swarm.serve(blocks)
    for peer in chain:
        peer.kill()

    def is_held_back():
        seconds, last_hops = ask(swarm, range(30))
        return seconds > LEAST_PROBATION_S - 1 and len(last_hops) == 1

    until(lambda: all(is_held_back() for _ in range(2)))
    seconds, last_hops = ask(swarm, [1])
    if len(last_hops) > 1:
        raise Fled(seconds)
