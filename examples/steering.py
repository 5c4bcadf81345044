"""Steers an answer by adding a vector to the residual stream, and patches one prompt's activation into another's."""

import os

from relay_chain import Add, Client, Replace

client = Client(os.environ.get("GATEWAY", "http://127.0.0.1:8080"))
block = client.model["blocks"] // 2

sea, land = (client.hidden_states(f"I think about the {place}", block)[-1] for place in ("ocean", "office"))
for strength in (0, 0.5):
    steering = Add(block, strength * (sea - land), start=1)
    print(f"at {strength}:", repr(client.generate("Yesterday I went to", 24, temperature=0, interventions=[steering])))

# The prompt names France, and from this block on the model reads Italy in its place.
country = len(client.tokenize("The capital of France")) - 1
patch = Replace(block, client.hidden_states("The capital of Italy", block)[-1], positions=[country])
print("patched:", repr(client.generate("The capital of France is", 4, temperature=0, interventions=[patch])))
