# One peer's NaN was put down to the model if the honest holder had missed an answer

**Status:** fixed

**How it showed.** The session ended with the error that the model gives no number, in about one of 4,000 random worlds with one liar.

**Cause.** A peer that was to be avoided counted as cleared, although it had been let back into the second chain while the others were silent. And a
holder that was a suspect counted as gone, and was not asked again.

**Fix.** Only a chain without it clears a peer (`client/verify/second_opinion.rs`). A NaN has the silent holders probed, and they
still count: at first for 3 s, and [now for as long as their adverts last](client-a-nan-while-a-holder-is-away.md).

**Test.** `a_suspect_that_has_got_into_the_second_chain_too_is_not_cleared_by_it` in `crates/protocol/src/client/verify/second_opinion.rs`.

**Cost.** A model's own NaN is tried again for as long as the other holders are full, up to the stall time-out.
