# K12d. A repair waited out the dial of a dead replacement

**Status:** fixed

**How it showed.** Twenty fast holders vanish together. On real connections about one seed in eight had a wait of over 10 s.

**Cause.** A first answer is waited for up to 4 s, and only then were the other holders asked. Even so the planner preferred any fast holder that had yet to miss
its deadline, since a slow one's pace outweighs several seconds of waiting.

**Fix.** In a repair, a holder that has owed an answer for longer than a usual dial, and at least a second, is priced as stuck (`FailureDetector::overdue_dial`). If it is the replacement,
all unheard holders are asked at once. A client that is short of CPU does neither, as it then told holes late. On 60 seeds the longest wait is 7.8 s.

**Test.** `a_repair_gets_past_twenty_dead_holders_in_time_on_real_connections` in `crates/lab/tests/simulation/waits.rs`.

**Attacked.** Independently. None of 100 fresh seeds of its world had a long wait, where ten had.
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** A live holder whose dial is slow may be passed over for a slower peer, until the next review.
