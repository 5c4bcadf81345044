# A client that is cut off and short of CPU can report a hole falsely, or too late

**Status:** open (notices)

**Only** on slow machines or links.

**How it showed.** With a region cut off and its clients short of CPU, three runs of 170 sessions had 5, 2 and 0 false `no_holder` ([swamped-heals.md](../swamped-heals.md)). They came 4 to 5 s into the cut, or 2 s after the heal.
The main job as 700 processes has had two just after its busiest peers vanished, on a machine short of CPU. Those were not traced. With `--late`, the fuzzer's seeds 259 and 479 have a false one in 3 of 120 draws, and 3391 a late one in 4 of 60.

**Cause.** Two of the real ones were logged, both with timers about 100 ms late. In one, a holder on the client's own side had never been asked: its coordinates put it among the silent. Eight misses make a block deserted whatever such a holder
would say, and a late client's budget may not reach it in the 4.5 s that a notice has. The late notices are the other side of that: seed 3122 once lost its only control, and now passes in 60 draws.

**Tried.** Misses no longer stand for a holder that the client is connected to. While its dials are slow, each holder on its side of a cut must also miss for itself. Eleven real runs since had no false notice. Of [eight later ones](../full-links.md), two on seed 2 had one, and the fuzzer's seeds still fail. Proving no hole at all while a cut swamps the client hid true holes. Not tried: letting the dials to such last holders pass while the client is swamped.

**Test.** `a_late_client_in_a_cut_tells_of_no_hole_that_is_not_there` and `a_late_client_in_a_cut_tells_of_a_hole_in_time` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail.

**Known issue.** A client that is short of CPU when its region is cut off may say `no_holder` for a few seconds although a holder is in reach.
