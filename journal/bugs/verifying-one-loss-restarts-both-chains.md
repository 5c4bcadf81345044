# With three holders, one loss makes both chains start again from the first token

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** Answers with prompts of 2,200 tokens waited up to 38 s after a kill or a SIGTERM, and 25 s after a pause of 1 s. With four holders no wait was over 0.4 s.

**Cause.** A peer that had had only a standby belonged to that chain for good. When the other chain lost a hop it had no holder left, and `partition_if_starved` closed every replica of both.

**Fix.** A peer belongs to a chain once it is in its route, since no other can influence a token. So the third holder stands by for both. The chain that calls on it takes it, and the other's
standby there is closed. No chain takes it merely for speed. Moving the peer only at the loss would have left a cold replay, of 16 s in the test.

**Test.** `a_verified_answer_with_a_third_holder_to_spare_outlives_any_loss_in_time` in `crates/lab/tests/simulation/public_repairs.rs`.

**Cost.** The third holder keeps two standbys. Once one chain has used two of three holders, the loss of the other's still restarts both.
