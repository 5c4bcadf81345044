# K17b. A young swarm sent long prompts over lossy paths

**Status:** fixed

**How it showed.** A prompt that takes 7 s in an older swarm took 17 s on average in one that had just started, and up to 31 s. Of 40 seeds, four had no answer in time and two were refused.

**Cause.** Peers measure the paths between regions only in their first half minute ([loss.md](../loss.md)). Until then the planner priced a path by its links, and each hedge took another far peer.

**Fix.** The client times a session's own bulk between two regions for 2 s. If that is three times slower than the links, and nobody quotes a queue, the figure stands in for the
swarm's until there is one (`FarPaths::observe`). The prompt then takes 8.7 s on average, and at most 10.1 s.

**Test.** `a_young_swarm_keeps_a_long_prompt_off_a_lossy_path` in `crates/lab/tests/simulation/waits.rs`.

**Attacked.** Independently. It holds on 15 fresh seeds, and without loss the first token comes exactly when it did. By reading, one reader that understates its rows can raise the price of far paths for all of its client's sessions for 45 s, while the swarm has no figures. That was not run.
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** While the swarm has no figures, one peer that trickles its rows can make a client keep its bulk within regions for about a minute.
