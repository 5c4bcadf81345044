# With three holders and several long answers, a loss still costs cold replays

**Status:** fixed

**Found by** running the test of [one loss that restarted both chains](verifying-one-loss-restarts-both-chains.md) again, on a machine that was short of CPU.

**How it showed.** Six answers had prompts of 2,200 tokens, and the last had run for 40 s. After a kill two waited 12 and 20 s, and after a SIGTERM up to 27 s. With four holders, or in a private swarm, none waited 5 s.

**Cause.** After the kill only the lost hop was replaced, but its standby had a third of the positions. After the SIGTERM both chains began again from the first token. Going by the routes, the other chain had by then used both holders that stayed.

**Fix.** [Witnesses](../one-pipeline.md). The third holder keeps one spare for a session, where it kept a standby for each chain, and no leaver makes a session start anew. It has not been run again on real processes.

**Test.** `six_long_answers_with_one_holder_to_spare_outlive_a_loss_in_time` in `crates/lab/tests/simulation/public_repairs.rs`.
