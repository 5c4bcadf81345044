# A sole holder that repeats its lies in one replay keeps a dispute open for good

**Status:** fixed

**Found by** the fuzzer: seed 71649 with `--liars --where-possible`.

**How it showed.** Six answers that a sole holder had spoilt stayed under `capacity`, long after both holders had recovered.

**Cause.** Its chain was computed again while it still lied, and so reproduced the tokens. After that only the other chain was ever replayed, and one peer alone disproves nothing.

**Fix.** While tokens are in question, a chain that agrees with them is computed again at each dispute.

**Test.** `no_session_waits_on_for_a_sole_holder_that_has_spoilt_it` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** One more replay for each such dispute.
