#!/bin/sh
# lm-evaluation-harness, on two tiny tasks that need no download. Name any of its own instead, such as hellaswag.
set -eu
cd "$(dirname "$0")"
gateway=${GATEWAY:-http://127.0.0.1:8080}

# Multiple choice scores each option's tokens, in batches. The harness uses the gateway's tokenizer.
lm_eval --include_path . --tasks capitals_choice,capitals_answer --batch_size 8 \
    --model local-completions --model_args "base_url=$gateway/v1/completions" "$@"

# Generation with the model's chat template, which the gateway applies.
lm_eval --include_path . --tasks capitals_answer --apply_chat_template \
    --model local-chat-completions --model_args "base_url=$gateway/v1/chat/completions,num_concurrent=4" "$@"

# To score with a chat template, the harness needs `transformers` and the model's tokenizer: a folder, or a hub's name.
if [ -n "${TOKENIZER:-}" ]; then
    lm_eval --include_path . --tasks capitals_choice --batch_size 8 --apply_chat_template --model local-completions \
        --model_args "base_url=$gateway/v1/completions,tokenizer_backend=huggingface,tokenizer=$TOKENIZER" "$@"
fi
