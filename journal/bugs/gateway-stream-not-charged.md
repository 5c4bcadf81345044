# What a stream kept of its answer was charged to nobody

**Status:** fixed

**How it showed.** Streams of `/v1/responses`, Anthropic's API and Ollama's keep their whole answer for their last events, and so does any stream under a schema. Only the context limited that, for each of
4,096 sessions. An answer that was not streamed was also charged as if each token were short.

**Cause.** Streams were taken to hold nothing but the prompts that they echo.

**Fix.** Streams grow in a budget like that of the other answers (`g9-running-answer-refused.md`), and newcomers are refused before a running one waits. It is a second one, since a stream goes on
only as fast as it is read. While a stream waits for room, those whose callers have kept them waiting for 120 s are broken off. Long tokens count by their length in both budgets.

**Test.** `test_what_a_running_answer_keeps_is_charged_and_newcomers_are_refused_for_it` in `tests/test_sandbox.py`, and the test in `crates/gateway/src/api/stream_share.rs`.

**Attacked.** Only by reading, for shares that are never given back and for honest streams that are ended. Nothing was found.

**Cost.** New long streams are refused as `busy` while running ones keep half a million tokens, beyond the first thousand of each. For plain chats and completions it is 2.8 million.
