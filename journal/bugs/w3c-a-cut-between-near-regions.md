# W3c. At the heal of a cut between near regions, a newcomer can still pass starved sessions

**Status:** open (admission)

**How it showed.** In an attack on [W3b](w3b-a-peer-that-no-absentee-used.md)'s fix. With six holders abroad and a round trip of 50 ms between the regions, a newcomer went first on 5 of 20 seeds, before that fix and after.

**Cause.** By reading: one missing peer counts as a cut only if no live node lies within 60 ms of it, or a client of this very peer fell silent with it. A peer that none of the starved sessions used sees an ordinary exit.

**Tried.** Nothing yet. Taking every exit of a peer that holds the whole model for a cut should mend it, but first tokens would then take 3 s for minutes after each such exit.

**Test.** `those_who_starved_go_first_after_a_cut_between_near_regions` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** When a cut heals that had parted one or two peers from others within 60 ms of them, a new request can get its first token just before a session that starved beyond the cut resumes.
