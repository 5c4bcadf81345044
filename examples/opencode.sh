#!/bin/sh
# OpenCode, with your arguments. To keep these settings, put them in opencode.json.
set -eu
gateway=${GATEWAY:-http://127.0.0.1:8080}
models=$(curl --silent --show-error --fail "$gateway/v1/models")
model=$(printf %s "$models" | python3 -c 'import json, sys; print(json.load(sys.stdin)["data"][0]["id"])')

export OPENCODE_CONFIG_CONTENT=$(cat <<END
{"model": "relay/$model",
 "provider": {"relay": {"npm": "@ai-sdk/openai-compatible", "options": {"baseURL": "$gateway/v1"}, "models": {"$model": {}}}}}
END
)
exec opencode "$@"
