# K20. A dispute that nobody can decide may be called a repair

**Status:** fixed

**Found by** the fuzzer, with `--liars --where-possible`: seed 831365, and seed 2072 with `--cache-ends --drafts`.

**How it showed.** In 2072 a sole holder lied and restarted. The only chain that was left contradicted the tokens six times in 18 s, under a true notice, until another holder came and disproved them.
In 831365 both holders, which are slow, lied for 15 s. An answer waited as long, and was told `repairing` for most of it.

**Cause.** [Two chains that differ](verifying-a-dispute-has-no-end.md) rest for up to a minute.
A session says that it lacks a holder only once a new try has failed, which takes long on slow peers.

**Fix.** An answer like that of 2072 [now ends](../contradictions.md). With [witnesses](../one-pipeline.md) a session lacks a third holder from the moment that two differ, and says so. The other seed then passes in all 150 draws.

**Test.** `a_dispute_between_slow_holders_that_both_lie_is_not_called_a_repair_for_long` in `crates/lab/tests/simulation/known_issues/seeds.rs`.
