# The gate let a listed scenario break twice as many promises as its record, in silence

**Status:** fixed

**Found by** a review of the gate's rules.

**How it showed.** `overload`, with a record of 106 long waits, could have had 212 with no warning, and 217 before the gate failed. The main job could have gone from 3 to 11.

**Cause.** The allowance dates from when counts swung sixfold from seed to seed. Most listed scenarios are now clean on their usual seeds.

**Fix.** Any count above its record, of one kind or in all, gives a warning, and so does a share of refusals. More than five above it fails the gate.
No record was lowered, which takes five or ten seeds of each large scenario. So `overload`, `herd` and `region-cut-sharded` can still rise to their old records unseen.

**Test.** `test_nothing_rises_above_its_record_in_silence` and `test_a_listed_scenario_fails_at_over_its_count_plus_five_and_false_routes_count` in `tests/test_gate.py`.

**Cost.** The gate fails by chance a little sooner. None of 208 kept results fails by the new rule. The closest is `chats`' seed 1, with 4 late answers and a record of none, which was a warning before too.
