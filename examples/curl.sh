#!/bin/sh
# One question, and its answer as JSON. The swarm has one model, so `model` may be left out.
curl --silent --show-error --fail "${GATEWAY:-http://127.0.0.1:8080}/v1/chat/completions" -d '{
  "messages": [{"role": "user", "content": "What is the capital of France?"}],
  "max_tokens": 20,
  "temperature": 0
}'
