"""Looks inside the model: each block's output for a prompt, and how likely the prompt's tokens were."""

import os

import numpy as np
from relay_chain import Client

client = Client(os.environ.get("GATEWAY", "http://127.0.0.1:8080"))
tokens = client.tokenize("The capital of France is Paris.")

blocks = range(0, client.model["blocks"], 5)
states = client.hidden_states(tokens, blocks)  # [blocks, positions, width]
for block, state in zip(blocks, states):
    print(f"block {block}: the last position's norm is {np.linalg.norm(state[-1]):.1f}")

for token, logprob in zip(tokens[1:], client.score(tokens)):
    print(f"{client.detokenize([token])!r} had a probability of {np.exp(logprob):.3f}")
