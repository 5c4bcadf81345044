"""An answer whose tokens the gateway picks runs ahead of its witnesses, as any other does, and is still the reference's."""

import json
import signal

import pytest
from harness import as_float32, reference, request, scrape, until
from test_faulty_peers import serve_faulty  # noqa: F401

# ruff: noqa: F811

MESSAGES, TOKENS = [{"role": "user", "content": "Count."}], 300
SLOW = "--step-ms 4"
# The model wants numbers that are no hundreds, so the answer goes back again and again.
HUNDREDS = {"type": "array", "items": {"type": "integer", "multipleOf": 100}, "minItems": 400}
RULES = {
    "scores": {"logprobs": True},
    "format": {"response_format": {"type": "json_schema", "json_schema": {"name": "it", "schema": {"enum": ["fish " * 100]}}}},
    "numbers": {
        "response_format": {"type": "json_schema", "json_schema": {"name": "it", "schema": HUNDREDS}},
        "logit_bias": {str(letter): 100 for letter in b"1590,"},
        "logprobs": True,
    },
}


class Answer:
    """A verified stream, which has been read up to its first token."""

    def __init__(self, gateway, rules):
        self.rules, self.choices, self.notices = {"seed": 1, "temperature": 1, **rules}, [], []
        self.lines = gateway.post("chat/completions", messages=MESSAGES, max_tokens=TOKENS, stream=True, verify=True, **self.rules)
        while not any(choice["token_ids"] for choice in self.choices):
            self.take(self.lines.readline())

    def take(self, line):
        if line.startswith(b": {"):
            self.notices.append(json.loads(line[1:]))
        elif line.startswith(b"data: {"):
            self.choices += json.loads(line[5:])["choices"]

    def holder(self, chain, peers):
        *_, [[name, _, _]] = (it["chain"] for it in self.notices if it["event"] == chain)
        return next(peer for peer in peers if peer.peer == name)

    def check(self):
        for line in self.lines:
            self.take(line)
        expected = reference(MESSAGES, TOKENS, **self.rules)
        tokens = [token for choice in self.choices for token in choice["token_ids"]]
        assert (tokens, self.choices[-1]["digest"]) == (expected["tokens"], expected["digest"])
        scores = [it["logprob"] for choice in self.choices for it in (choice.get("logprobs") or {}).get("content", [])]
        assert as_float32(scores) == as_float32(expected.get("logprobs", []))


@pytest.mark.parametrize("kind", ["scores", "format"])
def test_the_route_goes_on_while_its_witness_stands_still(swarm, kind):
    peers = [swarm.serve("0..8", SLOW) for _ in range(2)]
    gateway = swarm.gateway("--draft none")
    answer = Answer(gateway, RULES[kind])
    hop, witness = (answer.holder(chain, peers) for chain in ["route", "witness"])
    witness.child.send_signal(signal.SIGSTOP)
    prompt = json.load(request(f"{gateway.url}/tokenize", "POST", {"messages": MESSAGES}))["count"]
    until(lambda: scrape(hop.metrics)["relay_peer_block_positions_total"] / 8 > prompt + gateway.metric("gateway_tokens_total") + 20)
    witness.child.send_signal(signal.SIGCONT)
    answer.check()


@pytest.mark.parametrize("kind", RULES)
def test_what_was_picked_from_a_faulty_hop_s_rows_is_taken_back(swarm, serve_faulty, kind):
    peers = [serve_faulty(SLOW, is_faulty_yet=False) for _ in range(3)]
    answer = Answer(swarm.gateway(), RULES[kind])
    hop = answer.holder("route", peers)
    hop.child.send_signal(signal.SIGUSR1)
    answer.check()
    assert {it["peer"] for it in answer.notices if it["event"] == "liar"} <= {hop.peer}
