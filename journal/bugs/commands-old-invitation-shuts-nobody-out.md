# With the old invitation in `RELAY_JOIN`, a founder who had deleted her key shut nobody out

**Status:** fixed

**Found by** an independent test of restarts and upgrades.

**How it showed.** She printed an invitation that looked new and had the old key.

**Cause.** With a swarm to join, she was taken for a member who invites.

**Fix.** `--invite` is refused if this machine founded the invitation's swarm and has deleted its key since it last ran as the founder. Any member who invites is told that the key is the same.

**Test.** `a_founder_who_has_deleted_her_key_does_not_pass_it_on_from_the_old_invitation` in `tests/test_comebacks.py`.

**Cost.** A founder who has lost her key by accident must leave out `--invite` to rejoin.
