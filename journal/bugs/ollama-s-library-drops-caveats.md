# Ollama's library shows neither unverified blocks nor overruled values

**Status:** open (notices)

**Known issue.** Ollama's Python library drops `unverified_blocks` and `overruled_tokens`, and coding agents do not show them. Use `--verify` if every block must be confirmed.

**Found by** an independent test of the gateway's clients.

**Cause.** The library builds its answers from classes that drop unknown keys at every level, and gives its caller no headers.

**Tried.** Each field that version 0.6.5 keeps was looked at, and all have a meaning that programs rely on. `content`, `response` and `thinking` are the model's text, and `tool_calls` are run. `done_reason` is compared with `stop` and `length`, and `model` is sent back.
`created_at` is parsed as a date, `logprobs` are the tokens', and the rest are numbers, pictures or a tool's name. Only a tool's arguments and an error take any content. So a caveat there would be a wrong answer itself. The gateway sends both fields all the same, for those who read its JSON.

**Test.** `test_a_chat_through_ollama_s_library` in `tests/test_caveats.py`, which is expected to fail.
