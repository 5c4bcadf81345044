# A newcomer that had waited beyond a cut went first at the heal

**Status:** fixed

**Found by** CI, on seed 37 of a simulated heal.

**How it showed.** Two clients were cut off together. One had its connections back 0.8 s before the other, and its newcomer had a token before the other's starving session.

**Cause.** By reading: a newcomer with little time left was spared its probation, as one that had waited long enough. It may have spent that time beyond the same cut.

**Fix.** While a chain is missed, such a newcomer still waits for as long as a dial takes (`server/absentees.rs`). Seed 343 still shows a newcomer that
[passes in a storm](admission-a-newcomer-passes-a-starving-session-in-a-storm.md), and was not traced. c8d6efc5 shows none on seeds 1 to 400.

**Test.** `those_who_starved_go_first_after_a_cut_between_near_regions` in `crates/lab/tests/simulation/admission.rs`.

**Cost.** A second more for such a newcomer's first token.
