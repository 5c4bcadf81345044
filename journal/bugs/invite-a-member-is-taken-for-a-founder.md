# After an upgrade, a member who had once founded a swarm was taken for the founder

**Status:** fixed

**Found by** an independent test of [an earlier fix](invite-shutting-out-fails-across-the-upgrade.md).

**How it showed.** Under 9d86995d, one `--data` had founded a swarm and then joined a friend's. After the upgrade, `--invite --data` founded another swarm. If its own key had been deleted, the friend's invitation was refused.

**Cause.** The note of a key's model was taken to show that the last run's key was the folder's own. It stays when the folder joins another swarm.

**Fix.** The note counts only if the last run joined by no node, or by its own address.

**Test.** `a_member_who_once_founded_a_swarm_is_still_a_member_after_an_upgrade` in `tests/test_comebacks.py`.

**Cost.** [A founder who had come back by a friend's invitation](invite-an-upgraded-founder-passes-for-a-member.md) is not known at her first start after the upgrade.
