# An answer that a sole holder has spoilt stalls, and never says why

**Status:** fixed

**Found by** the fuzzer, with `--liars --where-possible`.

**How it showed.** A sole holder lied for a while, and stopped. No new chain could reproduce the tokens, and the session replayed under `capacity` until its stall time-out.

**Cause.** Tokens count as disproved only by disputes that share no peer. A sole holder that also serves verified blocks is in them all. And a chain that still had the lies in its KV cache never contradicted them.

**Fix.** Disputes whose only common peers have been unchecked disprove the tokens too. Once tokens are in question, both chains are computed anew.

**Test.** `a_dispute_ends_that_a_sole_holder_s_earlier_lies_have_caused` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** A sole holder that begins to lie later can end an answer whose tokens were right. It could have changed them as well.
