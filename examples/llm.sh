#!/bin/sh
# Simon Willison's `llm`. This uses a folder of its own; to keep the model, put the file in `dirname "$(llm logs path)"`.
set -eu
gateway=${GATEWAY:-http://127.0.0.1:8080}
export LLM_USER_PATH="$(mktemp -d)"
trap 'rm -r "$LLM_USER_PATH"' EXIT

cat > "$LLM_USER_PATH/extra-openai-models.yaml" <<END
- model_id: relay
  model_name: $(curl --silent "$gateway/v1/models" | python3 -c 'import json, sys; print(json.load(sys.stdin)["data"][0]["id"])')
  api_base: $gateway/v1
  supports_schema: true
  supports_tools: true
END

llm -m relay -o temperature 0 -o max_tokens 20 'What is the capital of France?' </dev/null
llm --continue -o temperature 0 -o max_tokens 20 'What is the capital of Italy?' </dev/null
llm -m relay -o temperature 0 --schema 'city, is_capital bool' 'Describe Paris.' </dev/null
