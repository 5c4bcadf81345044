# Near the end of a KV cache, a verified answer replayed over and over, or stood still for good

**Status:** fixed

**Found by** [the fuzzer](../witnesses-compared.md).

**How it showed.** Six of 300 seeds of `relay lab fuzz --liars --where-possible --cache-ends --drafts` failed, where two pipelines failed none.

**Cause.** A peer keeps two rows for each position of its KV cache, and each replica takes one. Witnesses are cut where hops are, and a sole holder where its unverified blocks end, so one peer was asked for three or four replicas.
The client then closed all and began again: with no new plan if a witness had been refused, and otherwise round the places of the closed witnesses, and so in the same pieces.

**Fix.** [Several](../witnesses-compared.md#the-mends).

**Test.** `a_verified_session_that_needs_a_peer_several_times_goes_on_or_is_told_that_it_is_too_long` in `crates/lab/tests/simulation/cache_ends.rs`.
