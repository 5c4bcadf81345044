# A standby that once computed wrongly costs two replays

**Status:** open (waits)

**How it showed.** In `liars:real:1` at 9d86995d, a verified session of 1,540 positions waited 18 s after a rig left. No token was wrong.

**Cause.** The rig's front standby was a laptop that had lied from 180 to 300 s. The back one's copy was empty, so the laptop sent a whole replay, in 6.3 s. Nothing checks a standby's rows until the next hop of the route
compares the first new one with its hash chain, so the fault showed only then. The laptop passed the known-answer test, being honest again, and so the whole side began anew (`Verifier::retry`). Its new chain had
a rig that was ten times slower than usual, and lost another on the way.

**Tried.** [Witnesses](../one-pipeline.md) do not cure it, since a spare sends receipts only once it is called on. A standby could tell its client the running hash of its outputs, to be compared with the hop's own at that position. That would find it before it is needed, and takes a change to the wire.
Replacing only the hops that joined since the last agreed token would shorten the second replay, but the first alone leaves it under 4 s.

**Test.** `a_standby_that_once_computed_wrongly_costs_no_second_replay` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail. Its world waits 13 s, and 6 s without the lie.

**Cost.** None.

**Known issue.** A standby's wrong results are found only once it has taken over. A long session may then need two replays, and wait for over 10 s.
