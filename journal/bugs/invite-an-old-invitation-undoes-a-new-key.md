# An old invitation in `RELAY_JOIN` undid a new key

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder made a new key. At a later start her profile set the old `RELAY_JOIN` again. Her peer then served the member whom she had shut out, and refused the others. Without the variable it no longer started.

**Cause.** Her folder knew of the deleted key only until she had run with the next.

**Fix.** `swarm.json` keeps the hashes of the keys that she has replaced. An invitation with one of those is refused, unless that key's file has been restored.

**Test.** `an_old_invitation_does_not_undo_a_new_key_unless_the_old_key_is_restored` in `tests/test_comebacks.py`.

**Cost.** None. A key that was replaced under an earlier release has left no trace, and is not known.
