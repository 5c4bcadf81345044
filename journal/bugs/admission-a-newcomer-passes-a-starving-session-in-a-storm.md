# In a storm, a newcomer can pass a session that starves

**Status:** open (admission)

**How it showed.** The fuzzer: seeds 620443 and 621401 with `--drafts --real-transport --patient`, and 630029 with `--drafts --liars --where-possible
--patient`.

**Cause.** Not traced.

**Tried.** No fix yet.

**Test.** `no_newcomer_passes_a_starving_session_in_a_storm` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. A change of the
protocol's draws can hide the bug from these seeds.

**Known issue.** In 3 of 4,500 simulated storms, a new request got a token while an older one had waited under `capacity` for over 10 s.
