"""An evaluation: the model answers with the ending that it finds likeliest. The shared examples are computed once."""

import os

from relay_chain import Client

EXAMPLES = "The capital of Peru is Lima.\nThe capital of Kenya is Nairobi.\n"
CAPITALS = {"France": "Paris", "Japan": "Tokyo", "Egypt": "Cairo", "Canada": "Ottawa"}

client = Client(os.environ.get("GATEWAY", "http://127.0.0.1:8080"))
cities, right = list(CAPITALS.values()), 0
for country, capital in CAPITALS.items():
    scores = client.score_endings(f"{EXAMPLES}The capital of {country} is", [f" {city}." for city in cities])
    print(f"{country}: {cities[scores.argmax()]}, with a log probability of {scores.max():.2f}")
    right += cities[scores.argmax()] == capital
print(f"{right} of {len(CAPITALS)} are right")
