# Statuses that crossed a later spec held a migration up, or brought a needless bridge

**Status:** fixed

**How it showed.** On further seeds of `scale::nor_with_round_trips_a_hundred_times_longer_as_well`, whose round trips are 1 and 6 s, healthy sessions were told `repairing`.

**Cause.** A slow session polls all the time. Once two specs were on their way to one replica, each answer set off another, so the latest never had its answer. A target counted as in step only
by that answer. On seed 136 one was ready for 36 s and was not taken, until the drain of the peer that it was to replace ran out.

With that mended, 3 of about 20 seeds showed the opposite mistake. A status that a hop had sent before a switch told of its old source's silence, which was charged to the new source.

**Fix.** An exchange knows which spec first had the present wiring (`protocol/src/client/replica/exchange.rs`). A status of that spec or a later one shows that a replica is in step, and only such a status can bring a bridge.

**Test.** `a_migration_ends_although_each_answer_comes_after_the_next_poll_has_left` in `client/pipeline/reconcile.rs`, and `nor_for_one_that_it_reported_before_it_knew_its_new_source` in `client/pipeline/events.rs`.

**Cost.** A bridge can go up one round trip later, if its hop has just been sent another wiring.
