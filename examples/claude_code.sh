#!/bin/sh
# Claude Code, with your arguments. To keep these settings, put the variables under `env` in ~/.claude/settings.json.
set -eu
gateway=${GATEWAY:-http://127.0.0.1:8080}
models=$(curl --silent --show-error --fail "$gateway/v1/models")
model=$(printf %s "$models" | python3 -c 'import json, sys; print(json.load(sys.stdin)["data"][0]["id"])')

# Its small tasks and its subagents ask for other models by name.
export ANTHROPIC_BASE_URL="$gateway" ANTHROPIC_API_KEY=unused ANTHROPIC_MODEL="$model" \
    ANTHROPIC_DEFAULT_HAIKU_MODEL="$model" ANTHROPIC_DEFAULT_SONNET_MODEL="$model" ANTHROPIC_DEFAULT_OPUS_MODEL="$model"
exec claude "$@"
