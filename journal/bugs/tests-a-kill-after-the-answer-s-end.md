# Two fault tests could kill their peer after some answers had ended

**Status:** fixed

**Found by** CI.

**How it showed.** `test_every_kind_of_generation_stays_exact_while_a_peer_is_killed` counted 5 to 9 repairs where it needs 10, in 5 of 68 runs. The tokens were exact. In the runs that failed, the tenth first token had come after 1.5 s, and not 0.4 s.

**Cause.** The test took 600 tokens to last over 9.6 s, but drafts yield up to 16 tokens a trip. The kill waited for all first tokens and for a stand-in to start.

The extra second is the product's. In a traced run, the first two sessions planned a chain at once, opened no replica, and did so 1.4 s later, while later sessions were routed in between.
That is `Replanner::herd_until`: a newcomer that has met a hole leaves `SEARCH_PERIOD + HOLDER_SEARCH_PERIOD` to the sessions which the hole stalled. The hole was only in the table of the gateway, which had
just started. That its table still had the newest peer as loading is inferred. The wait breaks no promise, and stays.

**Fix.** Both tests use `kill_in_mid_answer`. Its victim is so slow that an answer needs over 15 s even if every draft is right. It kills the victim beside a live stand-in, and demands a repair of every session within 10 s.
It then kills the stand-in too, and demands that every session stalls. Requests, seeds and checks are as before. Two tests in `test_families.py` and `test_several_swarms.py` now check that they met their kill.

**Test.** Both tests in `tests/test_faults.py` fail if either kill is left out.

**Cost.** The two tests take longer, since they start one more peer.
