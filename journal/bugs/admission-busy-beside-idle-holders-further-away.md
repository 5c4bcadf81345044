# Requests were refused as `busy` beside idle holders that were further away

**Status:** fixed

**Found by** an independent test of the verified main job and of smaller worlds, on real processes.

**How it showed.** One block has twelve small holders nearby, and three idle ones 250 ms away with room for 200 times the load. Nothing fails. Dozens of requests are told within a second that every holder is full. With only three small holders, none is.
Three runs of the main job as 700 processes refused 0.3 to 1% as quickly, beside holders with room. That their cause is the same is inferred.

**Cause.** `is_hopeless` in `protocol/src/client/pipeline/replan.rs` gives up after four refusals if the cheapest chain has a holder that is probably full. Such a holder is priced 11 times higher, which for a few blocks is still less than the detour.

**Fix.** Unless the swarm is full, a newcomer that has had four refusals leaves out the full wherever anybody has room. And while most peers would take it, it goes on asking for 14 s (`client/pipeline/choices/room.rs`).
The first alone mended the small world, but raised the refusals of a third of the main job. [The journal](../busy-beside-room.md) has the trace and the figures: that third now refuses 0% where it refused 4.7%.

**Test.** `test_nobody_is_refused_while_distant_holders_are_idle` in `tests/test_known_admission.py`, and `a_newcomer_waits_for_room_in_some_blocks_while_most_of_the_swarm_would_take_it` in `replan.rs`.

**Cost.** Sessions that go far are slower: 300 ms a token for 50 in the small world. Where only some blocks stay full, `busy` comes after 14 s and not at once.
