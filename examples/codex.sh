#!/bin/sh
# Codex, with your arguments. To keep these settings, put them in ~/.codex/config.toml.
set -eu
gateway=${GATEWAY:-http://127.0.0.1:8080}
models=$(curl --silent --show-error --fail "$gateway/v1/models")
model=$(printf %s "$models" | python3 -c 'import json, sys; print(json.load(sys.stdin)["data"][0]["id"])')
# Codex shortens a conversation in time only if it knows what the swarm can hold.
window=$(printf %s "$models" | python3 -c 'import json, sys; print(json.load(sys.stdin)["data"][0]["max_model_len"])')

exec codex --model "$model" -c model_context_window="$window" -c model_provider=relay \
    -c "model_providers.relay={name='Relay Chain', base_url='$gateway/v1'}" "$@"
