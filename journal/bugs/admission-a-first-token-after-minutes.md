# A first token can come after minutes, with no refusal

**Status:** open (admission)

**How it showed.** The fuzzer: seed 610149 gave a first token after 108 s, and seed 630433 with `--drafts --liars --where-possible --patient` after 251 s.

**Cause.** Not traced. One was told `no_holder` and the other `capacity`, long after the 30 s in which a session can be refused.

**Tried.** No fix yet.

**Test.** `a_newcomer_in_a_storm_is_served_or_refused_in_time` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. A change of the
protocol's draws can hide the bug from these seeds.

**Known issue.** In a storm of faults, a request that was not refused within 30 s may wait minutes for its first token. It is told why.
