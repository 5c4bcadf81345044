# A standby that once computed wrongly costs two replays

**Status:** fixed

**How it showed.** In `liars:real:1` at 9d86995d, a verified session of 1,540 positions waited 18 s after a rig left. No token was wrong.

**Cause.** The rig's front standby was a laptop that had lied from 180 to 300 s. The back one's copy was empty, so the laptop sent a whole replay, in 6.3 s. Nothing checks a standby's rows until the next hop of the route
compares the first new one with its hash chain, so the fault showed only then. The laptop passed the known-answer test, being honest again, and so the whole side began anew (`Verifier::retry`). Its new chain had
a rig that was ten times slower than usual, and lost another on the way.

**Fix.** [Witnesses](../one-pipeline.md). A spare that is called on answers for the last confirmed position, so it is outvoted at its first receipt, and only it is replaced.
An ordinary session still begins anew.

**Test.** `a_standby_that_once_computed_wrongly_costs_no_second_replay` in `crates/lab/tests/simulation/known_issues/waits.rs`. With two pipelines its world waited 13 s, and 6 s without the lie.

**Cost.** None.
