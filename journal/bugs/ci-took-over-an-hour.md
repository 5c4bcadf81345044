# CI took over an hour

**Status:** fixed

**How it showed.** At 7f485e4, CI took 61 minutes on 32 cores, and it must stay under 55. The gate's `overload` took 31 minutes and 8,800 s of CPU, where at 2de5243 it took 18 and 5,133. `chats` had risen by 30%.

**Cause.** Clients' planning. In profiles of 700 peers while sessions pour in, 78% of the time went to plans, and 60% to `cheapest_ring` alone, which searched all holders anew for each of up to six anchors.
Another 7% was new, and pure waste: each waiting session, verified or not, looked through all holders for a lack of witnesses (`out_of_reach`).

In `overload` at a quarter of its size, the time in that search had risen by 75% since 2de5243, though its code was the same. So sessions plan more, or among more choices. Which fix did that was not traced.
The exact check of routes took 2% there, and `show_a_crowd` and `fullness` did not show. Nor was the rise in memory traced, from 7.7 to 10 GB.

**Fix.** One search serves four anchors, since the links between peers cost the same for all. That halves the time of a ring. `out_of_reach` returns at once if no peer is barred.
The gate runs its shorter jobs at a lower priority, since a thread that is kept from its core holds up all others of its job.

Nothing else has changed: `scripts/same-histories` finds all 403 histories the same, and so is that of the first 14 s of 1,200 sessions on the 700 peers of `overload`.
That run took 521 s of CPU in place of 883, in a debug build on a busy machine.

**Test.** `anchors_that_are_searched_together_each_get_the_path_that_they_would_alone` in `crates/protocol/src/routing/mod.rs`, and `test_shorter_jobs_give_way_to_the_longest` in `tests/test_gate.py`.
No test holds CI to a time.

**Attacked.** Independently: the histories of 300 fresh seeds of the fuzzer, and of `holes`, are the same too.

**Cost.** A search with one anchor, as for a standby, takes about 10% longer.
