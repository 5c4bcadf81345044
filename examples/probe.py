"""A probe: after which blocks does one direction in the residual stream tell animals from cities?"""

import os

import numpy as np
from relay_chain import Client

ANIMALS = ["horse", "sparrow", "salmon", "tiger", "rabbit", "whale", "spider", "goat"]
CITIES = ["paris", "tokyo", "cairo", "berlin", "madrid", "boston", "sydney", "london"]

client = Client(os.environ.get("GATEWAY", "http://127.0.0.1:8080"))
# Each is [words, blocks, width], at the last position.
animals, cities = (np.stack([client.hidden_states(f"I like {word}")[:, -1] for word in words]) for words in (ANIMALS, CITIES))

# It is fitted to the first half of the words, and tested on the others.
animal, city = animals[:4].mean(axis=0), cities[:4].mean(axis=0)
says_animal = ((np.concatenate([animals[4:], cities[4:]]) - (animal + city) / 2) * (animal - city)).sum(axis=2) > 0
for block, answers in enumerate(says_animal.T):
    print(f"block {block}: {np.mean(answers == [True] * 4 + [False] * 4):.0%} right")
