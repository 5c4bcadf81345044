# Requests are refused as `busy` beside idle holders that are further away

**Status:** open (admission)

**Found by** an independent test of the verified main job and of smaller worlds, on real processes.

**How it showed.** One block has twelve small holders nearby, and three idle ones 250 ms away with room for 200 times the load. Nothing fails. Dozens of requests are told within a second that every holder is full. With only three small holders, none is.
Three runs of the main job as 700 processes refused 0.3 to 1% as quickly, beside holders with room. That their cause is the same is inferred.

**Cause.** `is_hopeless` in `protocol/src/client/pipeline/replan.rs` gives up after four refusals if the cheapest chain has a holder that is probably full. Such a holder is priced 11 times higher, which for a few blocks is still less than the detour.

**Tried.** A prototype leaves out the full after four refusals, wherever anybody has room. It refused nobody in the small world, where 47 to 84% had been refused. In a third of the main job, refusals rose from 1.1 and 2.1% to 1.4 and 3.7%.

**Test.** `test_nobody_is_refused_while_distant_holders_are_idle` in `tests/test_known_admission.py`, expected to fail.

**Known issue.** If several nearby holders are full, a request can be refused as `busy` although distant ones are idle.
