# P6e. A holder idled while replays queued on the others

**Status:** fixed

**How it showed.** Three holders come back together, and three sessions need 6 s of replay each. On 28 of 40 seeds two took the same holder, and one or both waited 13 s.

**Cause.** Adverts are older than a failure, so the planner guesses that unasked holders are crowded too, and went on guessing. Also, two clients' replays fill a peer's
downlink, its answers come late, and each client then began again on the next holder.

**Fix.** A replay that is quoted over 2 s for compute asks four other holders for their loads, every 2 s (`Pipeline::ask_about_lines`). The question is a `Starving` for no blocks,
which every peer already answers. A load that is that fresh takes the place of the guess. And a long replay is not begun anew until its peer has been silent for half a second
(`Pipeline::replay_awaited_until`). With rows of 1 KB none of 80 seeds has a long wait. With 16 KB two do, which is left to [P6](p6-long-waits-after-faults.md).

**Test.** `a_queued_replay_moves_to_a_holder_that_is_idle` in `crates/lab/tests/simulation/waits.rs`. The half second has no test of its own.

**Attacked.** Independently. None of 35 fresh seeds of its world had a long wait, where 28 had.
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** Up to two questions a second from a session in a long line. A peer that vanishes in the middle of a long replay is replaced up to 0.4 s later.
