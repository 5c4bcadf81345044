# After the client's own cut, a holder that is reached sooner goes unchecked

**Status:** open (answers)

**Found by** an independent review of a changed test.

**How it showed.** The test of [a newcomer that survives the client's cut](verifying-a-newcomer-survives-the-client-s-cut.md) failed where the old connections healed 3 s after the new one. It was then given 2 s.

**Cause.** A survivor is believed once it has answered for 3 s. TCP's back-off can keep the other holders silent for longer.

**Tried.** Only that wait, before which there was none. A longer one would count against the 10 s.

**Test.** `even_if_the_old_connections_need_three_seconds_more_to_heal` in `crates/protocol/tests/strangers/survivors.rs`.

**Known issue.** After a client's own cut, a holder that answers 3 s before the others can serve a block unverified, and could lie in it. The answer names that block. `--verify` prevents it.
