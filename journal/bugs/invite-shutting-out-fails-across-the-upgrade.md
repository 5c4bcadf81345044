# Shutting a member out failed in silence at the first start after an upgrade

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder who had last run 9d86995d deleted her key, and started with the old invitation in `RELAY_JOIN`. She was not refused, passed the old key on, and could then make no new one.

**Cause.** That release's `swarm.json` has no `is_own_key`, which was read as false.

**Fix.** Where the field is missing, the folder's note of its key's model shows that the key was its own.

**Test.** `test_a_founder_shuts_somebody_out_at_her_first_start_after_the_upgrade` in `tests/test_upgrades.py`.

**Cost.** None.
