"""Sizes and limits that come out other than their user meant."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness import ENVIRONMENT, MODEL, PATIENCE, RELAY, until

LIMIT = 900


class CutShort(Exception):
    pass


class Misread(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=CutShort, reason="journal/bugs/gateway-a-polite-restart-lowers-a-new-chat-s-limit.md")
def test_a_chat_keeps_its_limit_while_the_only_large_holder_restarts(swarm, tmp_path):
    swarm.serve("0..8", "--cache-positions 600")
    its_flags = f"--cache-positions 8192 --data {tmp_path}"
    large, gateway = swarm.serve("0..8", its_flags), swarm.gateway()

    def chat():
        return json.load(gateway.post("chat/completions", messages=[{"role": "user", "content": "Hi"}], max_tokens=LIMIT))

    # A gateway that misses the holder's farewell takes it for crashed, and waits for it.
    for _ in range(3):
        until(lambda: chat().get("usage", {}).get("completion_tokens") == LIMIT)
        large.child.terminate()
        large.child.wait(PATIENCE)
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(chat)
            wait([answer], timeout=10)
            large = swarm.serve("0..8", its_flags)
        if (tokens := answer.result().get("usage", {}).get("completion_tokens", LIMIT)) < LIMIT:
            raise CutShort(tokens)


@pytest.mark.xfail(strict=True, raises=Misread, reason="journal/bugs/plan-a-decimal-comma-makes-two-machines.md")
def test_plan_takes_no_decimal_comma_for_a_list_of_machines():
    done = subprocess.run([RELAY, "plan", "--json", MODEL, "0,15GB"], env=ENVIRONMENT, capture_output=True, timeout=PATIENCE, check=False)
    assert done.returncode in (0, 2), done.stderr
    if done.returncode == 0 and len(machines := json.loads(done.stdout)["machines"]) > 1:
        raise Misread(machines)
