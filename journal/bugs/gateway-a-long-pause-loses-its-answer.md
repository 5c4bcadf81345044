# A caller who takes nothing for 120 s loses its answer

**Status:** open (other)

**Known issue.** A stream whose caller takes nothing for 120 s, as at a breakpoint, is broken off. The caller's library raises an error, so the answer does not pass for whole.

**Found by** an independent test of the gateway's clients.

**Cause.** `WRITE_TIMEOUT` in `socket.rs`. A paused answer holds KV cache on volunteers' peers, which only that time-out takes back.

**Tried.** Nothing was built. A longer time-out moves the limit, and lets paused callers keep others out for longer. A fix would close the paused session, and start it again from its tokens, with the same digest and grammar, once its caller reads.

**Test.** `a_caller_who_pauses_for_an_hour_keeps_its_answer` in `crates/gateway/src/server.rs`, which is expected to fail.
