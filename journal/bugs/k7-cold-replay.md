# K7. A cold replay of a large model takes a minute

**Status:** open (waits)

**How it showed.** A 70B on CPUs paused for 55 and 63 s, with two holders of a block ([pooled-70b.md](../pooled-70b.md)).

**Cause.** A repair recomputes the KV cache, and a standby gets only idle time. In the test the only holder comes back empty, and 3,000 positions
through 8 blocks at 2.5 ms take 60 s. No choice of peers or order of work can make that 10 s: the cache exists nowhere, and computing it is the only
way to exact tokens.

**Tried.** A second standby for slow hops changed nothing: 26 such pauses on nine seeds, with it or without. Copying the KV cache from a peer that is
leaving is untried, would take 9 s on those links, and cannot help after a crash. Holding a first token until a standby is warm would move the wait
there, where two holders exist. The user is told why they wait, with the replay's progress.

**Test.** `a_large_model_s_session_resumes_in_time_on_a_cold_holder` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** If a peer is lost and no standby has caught up, the pause is as long as the prefill of the whole context on its successor: about a
minute for a 70B on CPUs.
