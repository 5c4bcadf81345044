# One request that overflows turns the fallback off for its whole client

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** A request ended in a NaN, and then one of two honest holders crashed. Another caller's answer waited 227 s. A liar that had been convicted in other blocks did the same.

**Cause.** Every peer of a session was distrusted as soon as a token was not agreed on, whatever came of that.

**Fix.** A NaN from every chain counts against nobody. When a party fails the known-answer test, the others are acquitted.

**Test.** `a_nan_from_a_hop_and_its_witness_keeps_neither_holder_from_surviving` in `crates/protocol/tests/strangers/survivors.rs`, and `a_liar_that_was_convicted_in_other_blocks_keeps_no_honest_holder_from_surviving` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** A liar that passes the test is acquitted too, if another fails it in the same dispute.
