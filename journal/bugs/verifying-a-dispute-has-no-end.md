# A dispute that nobody can decide is replayed without a rest

**Status:** fixed

**Found by** the fuzzer.

**How it showed.** Where both holders of a block were parties to a dispute, the session computed its chains again and again, under `capacity`, for up to 10 minutes.

**Cause.** A lie may pass and a further holder may come, so the session keeps trying. Two chains that differed were started again at once.

**Fix.** The same peers are tried again at once, and then after 4, 16 and every 60 s (`client/verify/rematches.rs`). Meanwhile the session says that it lacks a holder, and takes a third as soon as one serves.
If the known-answer test shows the fault, it is repeated every 2 s, and the rest ends when the answers agree. Ending such a session after 8 s gave [false verdicts](c8-k2-false-verdicts.md).

**Test.** `a_dispute_that_nobody_can_decide_is_not_replayed_until_the_stall_time_out` in `crates/protocol/tests/strangers/public_stalls.rs`.

**Cost.** A session may notice only after a minute that a deliberate liar has stopped. It still ends only at its stall time-out.
