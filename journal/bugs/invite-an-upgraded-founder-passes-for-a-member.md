# A founder who last joined by a friend's invitation passes for a member after an upgrade

**Status:** open (other)

**Found by** reading the fix for [the opposite mistake](invite-a-member-is-taken-for-a-founder.md).

**How it showed.** In the test she deletes her key and starts with that invitation again. She is not refused, and passes the old key on.

**Cause.** 9d86995d did not note whose the key was. With the key gone, her folder is like that of a member who once founded another swarm.

**Tried.** Taking both for founders, which put that member out of his swarm. The two folders were compared again for a sign: both have the note of a key's model, no key, and a last run
by another machine's invitation. Neither the invitation nor any member says who made the key.

**Test.** `a_founder_who_ran_with_a_friend_s_invitation_is_still_the_founder_after_an_upgrade` in `tests/test_comebacks.py`, which is expected to fail.

**Cost.** None.

**Known issue.** A founder whose last run before an upgrade was by a friend's invitation, and who deletes her key before her next, passes for a member and shuts nobody out. Start once before you delete the key.
