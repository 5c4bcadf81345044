# A session stays stuck once the only holders of some blocks have both lied

**Status:** open (strangers)

**How it showed.** The fuzzer: seed 630364 with `--drafts --liars --where-possible --patient`. A session waited under `capacity` until the run ended.

**Cause.** Inferred from the history. It convicted two peers, and then all its blocks became unverified. With one chain no liar is pardoned, as with [a
convicted sole holder](a-session-outwaits-a-convicted-sole-holder.md).

**Tried.** No fix yet.

**Test.** `a_session_goes_on_once_the_liars_that_it_depends_on_are_honest_again` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. A
change of the protocol's draws can hide the bug from these seeds.

**Known issue.** An unverified answer that has caught every holder of some block lying waits under `capacity` until its stall time-out, even if they have
recovered.
