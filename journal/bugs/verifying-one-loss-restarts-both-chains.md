# With three holders, one loss makes both chains start again from the first token

**Status:** open (waits)

**Found by** an independent test of swarms at their defaults.

**How it showed.** Answers with prompts of 2,200 tokens waited up to 38 s after a kill or a SIGTERM, and 25 s after a pause of 1 s. With four holders no wait was over 0.4 s.
On thin uplinks it takes no fault: a full uplink makes a hop a suspect, and 11 of 12 long prompts had no token after 260 s.

**Cause.** A peer that has had only a standby belongs to that chain for good. When the other chain loses a hop it has no holder left, and `partition_if_starved` closes every replica of both.

**Tried.** Nothing yet. Only the spare peer should change sides, and all other hops should stay.

**Test.** `a_verified_answer_with_a_third_holder_to_spare_outlives_any_loss_in_time` in `crates/lab/tests/simulation/public_repairs.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where a block has three holders, a verified answer may be computed again from its start when one fails or is late. On thin uplinks, long prompts can restart each other in this way for minutes.
