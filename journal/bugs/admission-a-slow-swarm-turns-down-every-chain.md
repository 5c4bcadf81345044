# In a very slow swarm, a newcomer that has lost 2 s can turn down every chain

**Status:** fixed

**How it showed.** `scale::nor_does_it_with_compute_and_links_a_hundred_times_slower` failed on two intermediate builds. A token takes 12 s in its world, which has no fault. On seed 3 a prompt of 15 tokens
made 100 plans, and was refused as `busy` after 14 s. Later changes gave the seed another history. It is rare: seeds 1 to 35 of that world, with 5,756 sessions, did not show it again.

**Cause.** It came with the check that [turns a late chain down before its prefill](admission-prefills-begun-in-vain.md). `hop_to_blame` (`protocol/src/client/pipeline/late_start.rs`) adds a half to the
whole forecast for work that a quote leaves out, even to a hop's own work on an idle peer. It spares chains that others hardly delay, but counts the time already waited as such a delay. So after 2 s no chain is spared.

**Fix.** Once a newcomer has lost 2 s, nothing is added to the forecast of a chain whose token takes 9 s or more, and longer than the prompt's bulk. Such a token's forecast is mostly other
sessions' batches, and the prompt rides in the same ones. In that world with short prompts and answers and the check off, 41 of the 43 chains that only the added half would have turned down had their
token in time. Of 208 first chains from the test's own world, a newcomer that had lost 6 s would have turned down 113, and now 51. A chain whose plain forecast is late is still turned down.

Wider rules were tried: the half only on the part that others cause, or only on the part of the bulk that outlasts a token. Where an idle token takes 2.9 s they refused nearly as many, and more of them
at 28 s, with the prefill begun (1 to 7 of 280 requests, and 7 to 17 of 640, for the second).

**Test.** `nor_are_they_by_a_newcomer_that_has_lost_some_seconds_and_would_still_be_in_time` and the test after it in `crates/protocol/src/client/pipeline/late_start.rs`. No seed is known that shows
the whole refusal on the build before this fix. With the fix, seeds 36 to 60 of the test's world refused, stalled and repaired none of 4,147 sessions. On 2,420 fresh seeds of the fuzzer
it changes no decision, so their needless refusals cannot rise.

**Attacked.** Independently, with prompts of about 20 tokens on one chain of three peers, in four worlds of 30 fresh seeds. Where an idle token takes 10 or 13 s, refusals and broken promises were the same before and after.
At 6 s, 506 of 720 requests were refused, where 504 had been. So no harm was found, but those worlds do not show the bug either.

**Cost.** In such a swarm a few prompts that were refused at 14 s are now begun, and refused at 28 s.
