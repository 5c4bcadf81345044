"""A conversation of two turns, streamed."""

import os

from openai import OpenAI

client = OpenAI(base_url=os.environ.get("GATEWAY", "http://127.0.0.1:8080") + "/v1", api_key="unused")
model = client.models.list().data[0].id

messages = []
for question in ["What is the capital of France?", "What is the capital of Italy?"]:
    messages.append({"role": "user", "content": question})
    answer = ""
    for chunk in client.chat.completions.create(model=model, messages=messages, temperature=0, max_tokens=30, stream=True):
        answer += chunk.choices[0].delta.content
        print(chunk.choices[0].delta.content, end="", flush=True)
    messages.append({"role": "assistant", "content": answer})
    print()
