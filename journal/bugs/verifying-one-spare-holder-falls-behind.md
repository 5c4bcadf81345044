# With three holders and several long answers, a loss still costs cold replays

**Status:** open (waits)

**Found by** running the test of [one loss that restarted both chains](verifying-one-loss-restarts-both-chains.md) again, on a machine that was short of CPU.

**How it showed.** Six answers had prompts of 2,200 tokens, and the last had run for 40 s. After a kill two waited 12 and 20 s, and after a SIGTERM up to 27 s. With four holders, or in a private swarm, none waited 5 s.

**Cause.** After the kill only the lost hop was replaced, but its standby had a third of the positions. After the SIGTERM both chains began again from the first token. Going by the routes, the other chain had by then used both holders that stayed.

**Tried.** Nothing beyond that entry's fix.

**Test.** `so_do_six_long_answers` in `crates/lab/tests/simulation/public_repairs.rs`, expected to fail.

**Known issue.** Where a block has just three holders and they serve several long verified answers, losing or stopping one can make the newest wait up to 30 s. A fourth holder avoids that.
