#!/bin/sh
# Aider, with your arguments.
set -eu
gateway=${GATEWAY:-http://127.0.0.1:8080}
models=$(curl --silent --show-error --fail "$gateway/v1/models")
model=$(printf %s "$models" | python3 -c 'import json, sys; print(json.load(sys.stdin)["data"][0]["id"])')

exec aider --model "openai/$model" --openai-api-base "$gateway/v1" --openai-api-key unused --no-show-model-warnings "$@"
