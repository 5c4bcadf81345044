# A batch never stopped if its gateway verified, and one of two holders was gone

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With 200 lines and a time-out of 20 s, it still said after 150 s that an idle swarm had no room.

**Cause.** The batch's clock asks `/health`, which was content with one holder. The requests' own clocks start again at each `busy`.

**Fix.** The batch tells `/health` of its requests' `verify`, and that asks for two holders where they must be verified. A plain `/health` is unchanged, since it promises 200 with one holder.

**Test.** `test_a_large_batch_stops_for_want_of_a_second_holder_only_if_it_must_be_verified` in `tests/test_batch_faults.py`.

**Cost.** None.
