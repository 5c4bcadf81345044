# In a very slow swarm, a newcomer that has lost 2 s can turn down every chain

**Status:** open (admission)

**How it showed.** `scale::nor_does_it_with_compute_and_links_a_hundred_times_slower` failed on two intermediate builds. A token takes 12 s in its world, which has no fault. On seed 3 a prompt of 15 tokens
made 100 plans, and was refused as `busy` after 14 s. That test passes now only because later changes gave the seed another history.

**Cause.** It came with the check that [turns a late chain down before its prefill](admission-prefills-begun-in-vain.md). `hop_to_blame` (`protocol/src/client/pipeline/late_start.rs`) adds a half to the
whole forecast for work that a quote leaves out, even to a hop's own work on an idle peer. It spares chains that others hardly delay, but counts the time already waited as such a delay. So after 2 s no chain is spared.

**Tried.** Only traced. The check stays, as the old bug was worse: it threw prefills away at 28 s on twice as many of the fuzzer's seeds. Left to try: add the half only to the part of the forecast that other sessions cause.

**Test.** `nor_are_they_by_a_newcomer_that_has_lost_some_seconds_and_would_still_be_in_time` in `crates/protocol/src/client/pipeline/late_start.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where a token takes 10 s or more, a request can now and then be refused as `busy` although it would have had its first token within 30 s.
