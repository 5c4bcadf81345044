"""LiteLLM, through both of the APIs that it can reach a swarm by."""

import os

# Left to itself, LiteLLM fetches two tables from GitHub.
os.environ.update(LITELLM_LOCAL_MODEL_COST_MAP="True", LITELLM_LOCAL_ANTHROPIC_BETA_HEADERS="True")

import litellm
from openai import OpenAI

gateway = os.environ.get("GATEWAY", "http://127.0.0.1:8080")
model = OpenAI(base_url=f"{gateway}/v1", api_key="unused").models.list().data[0].id

messages = [{"role": "user", "content": "What is the capital of France?"}]
for provider, base in [("openai", f"{gateway}/v1"), ("anthropic", gateway)]:
    answer = litellm.completion(
        f"{provider}/{model}", messages, api_base=base, api_key="unused", temperature=0, max_tokens=30
    )
    print(f"{provider}: {answer.choices[0].message.content}")
