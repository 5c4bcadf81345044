# A short outage of the second holder leaves the rest of an answer unchecked

**Status:** fixed

**Found by** a review of the design.

**How it showed.** After a restart of one of two holders, running answers stayed on the other alone until their end.

**Cause.** A session never undid a fallback, since a second chain would have had to start from the first token while the answer waited.

**Fix.** A new chain catches up in the background, and then becomes the witness (`client/verify/recruit.rs`). At first it kept the outputs that it had computed meanwhile. The fuzzer showed
that a lie among those was then held against every later chain, so it now takes over the outputs that the tokens were picked from.

**Test.** `a_holder_that_is_back_is_a_witness_again_and_the_survivor_s_later_lies_change_no_token` in `crates/protocol/tests/strangers/survivors.rs`, and `a_holder_that_is_back_becomes_a_witness_again_with_no_pause` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** One replay of the session, with no drafts meanwhile. Its follow-up is computed from the start, since it would not be told of the blocks that were unverified.
