# P9a. A request without a token gets the wrong word in a hole

**Status:** fixed

**How it showed.** One case of P9. A prompt is told only `progress` for the first 9 s of a hole, and as processes for 13 s. Others were refused as `busy` 15 s into
one.

**Cause.** `Session::wait_reason` (`protocol/src/client/session/waiting.rs`) gave a prefilling session 8 s in place of `HOLE_NOTICE`, because answers
may queue behind a prefill's rows, and the notice then waited for the next report of progress. And a prompt whose hole closed just before the last
chance to refuse it was told that every holder is full.

**Fix.** The longer time holds only for a mere lack of proof, and not once all holders of a block have been silent for a second. A hole is told at
once. A prompt that is refused within `HOLE_NOTICE` of a hole, and that no holder has turned away, is refused with `no_holder`.

That alone gave a false `no_holder` where a prefill kept a holder's answers 5 s behind on its uplink (seed 703741, `--real-transport`). So before the
first token, a peer also counts as answering while the next hop reports new rows from it (`one_whose_rows_reach_its_reader_is` in
`coverage/presence.rs`). That ended both false notices of that seed at 9 s, but one at 11 s is left, from the limit of 8 s
([K14b](k14b-hole-behind-a-full-downlink.md)).

**Test.** `a_prompt_is_told_of_a_hole_within_five_seconds` and `a_prompt_that_a_hole_has_left_too_little_time_is_not_told_that_the_swarm_is_full` in
`crates/lab/tests/simulation/notices.rs`. The `busy` 15 s into a hole was never reproduced in the simulator, so it is not certain that this was its
cause.

**Attacked.** Four prefills at once over uplinks of 2 Mbit/s, with 250 ms and 1% of loss, so that answers queue behind rows: none of 16 seeds had a false `no_holder`.

**Cost.** None.
