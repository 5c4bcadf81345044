# A dispute that nobody can decide is replayed until the stall time-out

**Status:** open (waits)

**Found by** the fuzzer.

**How it showed.** Where every holder of some block is a party to a dispute, the session computes its chains again and again, under `capacity`, for up to 10 minutes.

**Cause.** A lie may pass and a further holder may come, so the session keeps trying. No notice says that peers disagree.

**Tried.** Ending such a session after 8 s gave [false verdicts](c8-k2-false-verdicts.md).

**Test.** `a_dispute_that_nobody_can_decide_is_not_replayed_until_the_stall_time_out` in `crates/protocol/tests/strangers/public_stalls.rs`, expected to fail.

**Cost.** None.

**Known issue.** If a block's holders contradict each other and no other can decide, a session replays under `capacity` until its stall time-out.
