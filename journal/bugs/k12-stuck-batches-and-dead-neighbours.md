# K12. A batch that began in a slow spell, or a row of dead peers, holds a repair up

**Status:** open (waits)

**How it showed.** The fuzzer's seed 403322 waits 210 s, and 4025, 2080, 4561, 6750 and 4535 wait 11 to 18 s.

**Cause.** There are two. In 403322 a batch of 2.3 s begins in a spell of 100 times, which ends 0.2 s later. The simulator prices a batch when it
begins, so that peer is busy for 235 s, and the session has no other holder left. So the long wait is the lab's model of a slow spell, in which a real
peer would speed up again, and the checker takes the peer for sound. 4025 and 2080 also have a spell on the route just before their waits. 4535 and
4561 were not traced.

In 6750 several holders vanish unseen, and the repair plans for one after another. Each costs a dial's time-out. The roll call
(`protocol/src/client/coverage/roll_call.rs`) stops asking once any holder of the blocks answers, so a live but slower holder hides that the others
are dead.

**Tried.** Charging each dead neighbour its time-out in the plan mended one seed and nothing else. Left to try: have the lab price the rest of a batch
anew when a spell ends, which changes the world and so needs a review; and after a second miss in one repair, ping all holders of those blocks at
once, and plan only over those that answer.

**Test.** `a_slow_spell_that_is_over_holds_no_repair_up` and `a_repair_gets_past_a_row_of_dead_peers_in_time` in
`crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** When several holders of the same blocks vanish together, a repair may try them one after another, and take over 10 s. It also waits
for a batch that its new peer began while it was very slow.
