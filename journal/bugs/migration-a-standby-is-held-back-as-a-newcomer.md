# Just after a peer that held all blocks has crashed, a verified answer can pause briefly when it moves to a faster peer

**Status:** open (other)

**Only** in rare cases.

**Found by** `a_witness_is_cut_again_without_a_pause_once_its_hop_has_been_replaced_by_two`, which fails for it with `REDRAW=11`, and on no other draw up to 20.

**How it showed.** The session moved to a warm standby, had no token for 0.4 s, and went back to its old route. The standby's peer had its inputs, quoted no queue, and computed nothing.

**Cause.** A verified session asks a standby's peer for room with a prefill's urgency, and a peer takes any such grant for a newcomer's. While a whole chain of peers is missing it holds newcomers back, here for 1 s, since sessions
may be starving beyond a cut. The standby had just computed its last position, so its answer to that very request passed for being in step.

**Tried.** No probation for a session that has had tokens, which is one more condition in `Server::obey`. The test below then passes on all its 299 seeds. It is not taken, as it also changes which migrations
give way after a cut, in unverified sessions too, and that has not been measured in `region-cut` or `flapping`.

**Test.** `a_verified_migration_costs_no_pause_after_a_holder_of_all_blocks_has_crashed` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail. It tries many seeds.

**Known issue.** While peers take a crash for a cut, a verified answer that moves to a faster peer can pause for half a second, and then go back to the slower one.
