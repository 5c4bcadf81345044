# K20. A dispute that nobody can decide is still replayed, and may be called a repair

**Status:** open (waits)

**Found by** the fuzzer, with `--liars --where-possible`: seed 831365, and seed 2072 with `--cache-ends --drafts`.

**How it showed.** In 2072 a sole holder lied and restarted. The only chain that was left contradicted the tokens six times in 18 s, under a true notice, until another holder came and disproved them.
In 831365 both holders, which are slow, lied for 15 s. An answer waited as long, and was told `repairing` for most of it.

**Cause.** [Two chains that differ](verifying-a-dispute-has-no-end.md) rest for up to a minute. One that contradicts the tokens is tried again every 4 s, so that the answer goes on within 10 s if its peer recovers.
And a session says that it lacks a holder only once a new try has failed, which takes long on slow peers.

**Tried.** Ending such a session after 8 s gave [false verdicts](c8-k2-false-verdicts.md). Left to try: rest for longer while the peer's known answers stay the same, and name the lack as soon as the test shows that holders differ.

**Test.** `tokens_that_the_only_holder_contradicts_are_not_replayed_over_and_over` and the test after it in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail.

**Known issue.** An answer whose tokens its only remaining holder contradicts is computed again every few seconds, until another holder comes or `--stall-timeout` ends it. On slow peers that disagree, a wait of over 10 s may be called `repairing`.
