# P3b. Where peers' spans overlap, newcomers' prefills still make running sessions wait over 10 s

**Status:** open (admission)

**How it showed.** In the world of [P3](p3-prefills-starve.md), with the three peers holding 5, 10 and 5 of the 12 blocks, 31 of 40 seeds have waits of over 10 s. On eight further seeds the
longest was 11.8 s, where it had been 15.4. With two holders of each span, more newcomers and prompts of mixed lengths, it was 16.1 s, and had been 22.6.

**Cause.** By reading, not by a trace: `Budget::most_prefill_ms` (`protocol/src/server/budget.rs`) gives a peer a share of the 9 s by the blocks that it holds. A chain uses only some
of each peer's blocks, and waits for its whole batch all the same. Here the shares add up to 20 twelfths.

**Tried.** Nothing yet. The share could go by the shortest hop that a running session has on the peer. That would slow prefills in every small swarm of slow peers, so it needs
`cpus.toml` and `friends.toml` on many seeds.

**Test.** `newcomers_leave_running_sessions_a_token_every_ten_seconds_where_spans_overlap` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** Among peers that take about 3 s a token and hold many of the same blocks, a run of new prompts can make an answer wait 10 to 16 s for a token.
