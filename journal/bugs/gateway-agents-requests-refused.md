# What agents send was refused, or cost their KV cache

**Status:** fixed

**How it showed.** Codex got 400 for every model of its catalogue. Claude Code got 400 for good once it had loaded a tool or read a picture, and reused 64 tokens in a second conversation. Half an emoji was refused, and `/api/embed` was missing.

**Cause.** The gateway knew neither custom nor deferred tools, nor attachments, and showed the model a billing line.

**Fix.** See [coding-agents](../coding-agents.md).

**Test.** `tests/test_coding_agents.py`, and `chat/src/chat/prefix.rs`.
