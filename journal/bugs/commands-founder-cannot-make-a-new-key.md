# A founder who had once joined by a friend's invitation could not make a new key

**Status:** fixed

**Found by** an independent test of restarts and upgrades.

**How it showed.** She deleted her key as advised, and her usual command ended with "give its invitation or --swarm-key".

**Cause.** Her `swarm.json` named nodes to join by, so only the key's file showed that she was the founder.

**Fix.** `swarm.json` records that the key was the folder's own. If that key is gone, `--invite` founds a new swarm.

**Test.** `a_founder_who_has_come_back_by_a_friend_s_invitation_can_still_make_a_new_key` in `tests/test_comebacks.py`.

**Cost.** An older folder gets the record at its next start with its key.
