# A tool was called after `tool_removal`

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** Anthropic's API returned a `tool_use` of a removed tool, if `tools` listed it.

**Cause.** A removal changed only the tools that had been added late.

**Fix.** A chat has `removed_tools`, which stay in the prompt and cannot be called. A listed tool that is defined anew is removed in the same way, so that only
its new schema binds.

**Test.** `crates/chat/src/grammar/tests/turns.rs` and `tests/test_constraints.py`.

**Cost.** None.
