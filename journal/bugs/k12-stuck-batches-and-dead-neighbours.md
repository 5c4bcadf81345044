# K12. A repair can take over 10 s if its peer has just been very slow, or several distant holders die together

**Status:** open (waits)

**Only** in rare cases.

**How it showed.** In `row-of-dead-peers.toml` twelve fast holders vanish, 400 to 800 ms away, and one slow holder is left. On 32 of 100 seeds a session waited over 10 s, up to 13.7 s.
In the fuzzer's seed 6750 three holders are dead, and the fourth begins to leave before the session has come to it. In 403322 a batch of 2.3 s begins in a spell of 100 times, and a session waits 210 s.

**Cause.** It takes 1.2 s to miss the hop, and 1.5 s for each of its standby and its replacement. The other holders are then asked, and need 1.5 to 2.5 s to be overdue. Opening a chain takes 0.7 s,
and the slow holder 2 to 4 s, for the batch that it is in and the replay's own. A peer that is leaving takes no repairs, but counts as a holder for the 8 s until it has gone.

**Tried.** [Overdue dials are no longer waited out](k12d-a-repair-waits-out-a-dial.md). That leaves 7 of the 100 seeds, with waits of up to 11.3 s. Taking those dials from the urgent budget left 6, but
then a second hole was told late. Asking every holder at the first loss might save 1.5 s
more, but would cost dozens of dials in each ordinary failover, and was not built. Nothing was tried for the peer that leaves.

In the lab a batch that begins in a slow spell is slow to its end, where a real peer would speed up. Pricing the rest anew when the spell ends took the wait in `slow-spell.toml` from 62 s to 2 s. That was not kept:
it only makes the world kinder, two tests in `reasons.rs` use such a batch to stop a peer, and the check of routes counts on it. As the world is, the only holder that is left cannot be stopped within a block, and the first block
of its batch takes 0.17 s × 100, until 10.5 s after the crash. The user is told `capacity`.

**Test.** `a_slow_spell_that_is_over_holds_no_repair_up` and `a_repair_gets_past_a_row_of_dead_peers_in_time` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** When several distant holders of the same blocks vanish together and only a slow one is left, a repair may take a little over 10 s. It also waits
for a batch that its new peer began while it was very slow.
