"""Anthropic's package, streaming."""

import os

from anthropic import Anthropic

client = Anthropic(base_url=os.environ.get("GATEWAY", "http://127.0.0.1:8080"), api_key="unused")
model = client.models.list().data[0].id

messages = [{"role": "user", "content": "What is the capital of France?"}]
with client.messages.stream(model=model, messages=messages, max_tokens=30, extra_body={"temperature": 0}) as stream:
    for text in stream.text_stream:
        print(text, end="", flush=True)
print()
