"""Verified answers beside ordinary ones, which the simulator cannot mix, in a full swarm that loses a holder."""

import json
import threading
from contextlib import suppress
from http.client import HTTPException

import pytest
from harness import PATIENCE, Swarm, until

CACHE = "--cache-positions 8192"
# The quickest holder takes 80 ms a token, so these take over 10 s on any machine.
TOKENS_OF_A_LONG_WAIT = 140


class Starved(Exception):
    pass


class Answer:
    """A streamed completion of 1,000 positions that has had a token, or has been refused."""

    def __init__(self, gateway, token, verify):
        self.tokens, self.lacked_room, self.is_over = 0, False, False
        self.response = gateway.post(prompt=[token] * 50, max_tokens=950, stream=True, verify=verify)
        threading.Thread(target=self.read, daemon=True).start()
        until(lambda: self.tokens or self.is_over)

    def read(self):
        with suppress(OSError, HTTPException):
            for line in self.response:
                if line.startswith(b": {"):
                    self.lacked_room |= json.loads(line[1:]).get("reason") == "capacity"
                elif line.startswith(b"data: {"):
                    self.tokens += sum(len(choice.get("token_ids") or []) for choice in json.loads(line[5:]).get("choices", []))
        self.is_over = True


def starved_by_a_loss(swarm):
    swarm.serve("0..8", f"{CACHE} --step-ms 10")
    gateway = swarm.gateway("--draft none")
    answers = [Answer(gateway, token, verify=False) for token in range(5)]
    lost, _ = (swarm.serve("0..8", f"{CACHE} --step-ms 25") for _ in range(2))
    # The two that are left have room for all ten, but the first has none for a replica of each.
    for token in range(5, 15):
        if len(answers) < 10 and (answer := Answer(gateway, token, verify=True)).tokens:
            answers.append(answer)
    lost.kill()
    had = {answer: answer.tokens for answer in answers}
    until(lambda: any(it.tokens - had[it] > TOKENS_OF_A_LONG_WAIT for it in had) or all(it.is_over for it in had), within=5 * PATIENCE)
    return sum(it.lacked_room and it.tokens - had[it] < 5 for it in had)


@pytest.mark.xfail(strict=True, raises=Starved, reason="journal/bugs/admission-no-place-on-the-holders-that-are-left.md")
def test_verified_answers_find_places_beside_ordinary_ones_after_a_loss():
    # On a busy machine an ordinary answer may happen to move, which makes room.
    for _ in range(5):
        with Swarm() as swarm:
            if count := starved_by_a_loss(swarm):
                raise Starved(f"{count} answers")
