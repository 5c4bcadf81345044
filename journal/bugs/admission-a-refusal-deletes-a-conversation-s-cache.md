# A refusal after admission deletes the whole conversation's KV cache

**Status:** fixed

**Found by** an independent test of verified conversations, on real processes.

**How it showed.** A follow-up is admitted, held up by a paused peer, and refused at 28 s. Asked again, none of its 1,904 tokens is cached, and it takes 11.5 s for 2.5. One that is refused before admission keeps 1,503.

**Cause.** `Session::fail` in `protocol/src/client/session/mod.rs` kept the earlier turns only while the session was still being admitted. A user who hangs up keeps everything.

**Fix.** A session that is refused before its first token is closed as one whose user has hung up. Its next try finds the earlier turns, and the prefill so far.

**Test.** `test_a_follow_up_that_was_refused_after_it_had_begun_keeps_its_conversation_s_kv_cache` in `tests/test_first_tokens.py`.
