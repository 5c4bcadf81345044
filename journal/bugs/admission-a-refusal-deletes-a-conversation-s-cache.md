# A refusal after admission deletes the whole conversation's KV cache

**Status:** open (admission)

**Found by** an independent test of verified conversations, on real processes.

**How it showed.** A follow-up is admitted, held up by a paused peer, and refused at 28 s. Asked again, none of its 1,904 tokens is cached, and it takes 11.5 s for 2.5. One that is refused before admission keeps 1,503.

**Cause.** `Session::fail` in `protocol/src/client/session/mod.rs` keeps the earlier turns only while the session is still being admitted. A user who hangs up keeps everything.

**Tried.** The prototype for [late first tokens](admission-a-full-swarm-makes-a-short-prompt-long.md) closes a refused session as a cancelled one, and that mends it. It has not been measured by itself.

**Test.** `test_a_follow_up_that_was_refused_after_it_had_begun_keeps_its_conversation_s_kv_cache` in `tests/test_known_admission.py`, expected to fail.

**Known issue.** A follow-up that is refused after it has begun loses its conversation's KV cache, so its next try starts from nothing.
