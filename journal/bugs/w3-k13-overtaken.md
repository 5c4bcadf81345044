# W3, K13. Newcomers pass sessions that have starved

**Status:** open (admission)

**How it showed.** A newcomer that asks just as a cut heals has its token before the sessions that starved beyond the cut. `flapping.toml` shows it on
its usual run, and the test's world on each of six seeds.

**Cause.** A starved client needs a dial before it is heard again. `Absentees` (`protocol/src/server/absentees.rs`) holds newcomers back for that only
if three silent clients have a tenth of the peer's replicas, and only for 1 s. Nor are newcomers kept out in the first `STARVING_AFTER`, 6 s, of a
queue, or for over 10 s on the word of a client that the peer has not served.

**Tried.** In a prototype a peer said in its `Load` that 8% of its table was down, and newcomers then held their last position back for 3.5 s. That
took 32 cases to 0. But three ordinary exits set it off in a small swarm, so it should count only peers that went down together. It would not see a
cut that parts only clients from the swarm.

**Test.** `after_a_cut_those_who_starved_go_before_newcomers` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail. K13's
other two ways in have no test.

**Cost.** None.

**Known issue.** When a network cut heals or holders return, a new request can be served up to 15 s before sessions that were already waiting.
