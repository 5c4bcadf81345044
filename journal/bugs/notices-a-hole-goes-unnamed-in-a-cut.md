# A hole that a cut makes is not always called `no_holder` in time

**Status:** open (notices)

**How it showed.** The fuzzer: seed 611867, in which the holders of a chain are cut off.

**Cause.** Not traced.

**Tried.** No fix yet.

**Test.** `a_hole_that_a_cut_makes_is_named_within_five_seconds` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. It tries many draws of that world, of which one in ten shows it.

**Known issue.** In 1 of 4,500 simulated storms, a session had no holder in reach for 5 s, and was not told `no_holder`.
