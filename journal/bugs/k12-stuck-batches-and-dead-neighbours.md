# K12. A batch that began in a slow spell, or a row of dead peers far away, holds a repair up

**Status:** open (waits)

**How it showed.** The fuzzer's seed 403322 waits 210 s, and 4025, 2080, 20980 and 6750 wait 10 to 18 s.

**Cause.** There are three. In 403322 a batch of 2.3 s begins in a spell of 100 times, which ends 0.2 s later. The simulator prices a batch when it
begins, so that peer is busy for 235 s, and the session has no other holder left. So the long wait is the lab's model of a slow spell, in which a real
peer would speed up again, and the checker takes the peer for sound. 4025, 2080 and 20980 also have a spell on the route just before their waits.

In `row-of-dead-peers.toml` all holders are asked at once, and are 400 to 800 ms away. It takes 1.2 s to miss the hop, and 4 s more until the dials
of its dead neighbours time out. Opening a chain takes 0.7 s, and the replay on the one slow holder that is left 4 to 5 s. Half of the seeds pass 10 s.

In 6750 three holders are dead, and the fourth begins to leave before the session has come to it. A peer that is leaving takes no repairs, but counts
as a holder for the 8 s until it has gone.

**Tried.** Dead holders are [no longer tried one after another](k12b-dead-holders-one-after-another.md), which does not help these. Charging 4 s to each
holder whose dial has taken longer than usual, once three peers are suspects, took `row-of-dead-peers.toml` from about 9 of 20 seeds to 3, and with two
suspects only to 7. On one that was traced no plan left the overdue holder, for a reason that was not found. It was not kept. Left to try: have the lab price the rest of a
batch anew when a spell ends, which changes the world and so needs a review; and let a peer that is leaving take a repair for which there is nobody else.

**Test.** `a_slow_spell_that_is_over_holds_no_repair_up`, `a_repair_gets_past_twenty_dead_holders_in_time_on_real_connections` and `a_repair_gets_past_a_row_of_dead_peers_in_time` in
`crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** When several distant holders of the same blocks vanish together and only a slow one is left, a repair may take over 10 s. It also waits
for a batch that its new peer began while it was very slow.
