# Agents hung up while a long prompt was read

**Status:** fixed

**How it showed.** Codex and Claude Code, at their defaults, never got an answer to a prompt that took over five or ten minutes.

**Cause.** A stream that waited had only comments, and both count only events. Behind nginx, an answer that was not streamed ended with 504 after a minute.

**Fix.** An empty event of the API about every 10 s, and spaces before a slow whole answer. [coding-agents](../coding-agents.md) has what each client counts.

**Test.** `a_stream_that_waits_has_an_event_of_its_api_about_every_ten_seconds` in `gateway/src/api/reply.rs`, and those of `slow_answer.rs` beside it.
