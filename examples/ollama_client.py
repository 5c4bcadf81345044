"""Ollama's client. A desktop program that speaks Ollama's API needs only the same address."""

import os

import ollama

client = ollama.Client(os.environ.get("GATEWAY", "http://127.0.0.1:8080"))
model = client.list().models[0].model
for part in client.chat(model, [{"role": "user", "content": "What is the capital of France?"}], stream=True):
    print(part.message.content, end="", flush=True)
print()
