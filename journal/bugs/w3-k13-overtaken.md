# W3, K13. Newcomers pass sessions that have starved

**Status:** fixed

**How it showed.** A newcomer that asks just as a cut heals has its token before the sessions that starved beyond the cut. `flapping.toml` shows it on
its usual run, and the test's world on each of six seeds.

**Cause.** A starved client needs a dial before it is heard again. `Absentees` (`protocol/src/server/absentees.rs`) holds newcomers back for that only
if three silent clients have a tenth of the peer's replicas, and only for 1 s.

**Fix.** A session can starve for room beyond a cut only if every block has a holder there. So a peer looks in its table for peers that went down
within 15 s of each other and hold every block between them (`Membership::cut_off_chain`): three or more, or fewer if a client fell silent with them.
Ordinary exits seldom make such a set. While there is one, and for 15 s more, a newcomer's last hop waits for `HEAL_TIME`, 3 s. No message has changed.
A newcomer that has under 3 s left to queue is not held: the fuzzer showed some that had sat out a hole, and were then refused at 28 s.

**Test.** `after_a_cut_those_who_starved_go_before_newcomers` in `crates/lab/tests/simulation/admission.rs`.

**Attacked.** With a cut of 100 s, none of eight fresh seeds failed, where all had. With more peers or a longer path, [some still did](w3b-a-peer-that-no-absentee-used.md), which is fixed.

**Cost.** First tokens take 3 s longer during such a cut, and for up to four minutes after a whole chain of peers has died at once. In a small world
like `flapping.toml` their median went from 1.7 to 3.7 s. A stranger can bring that about with invented peers that it lets fall silent.
