# A removal by a slow clock removed nobody, and said that it had

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Eve was invited after a backup was made. The founder restored it, and ran `relay members remove --unlisted eve` while her clock was an hour slow. It succeeded, `list` showed Eve as removed, and Eve got tokens.

**Cause.** A removal voided the invitations that were made before its own time, and so compared two readings of the clock. Only the list, which lacked Eve, made up for a slow one.

**Fix.** An invitation bears no time of its own, but that of the removal which it follows, or 0. A removal is always later than the one before it, so it voids all invitations so far. [The design](../members.md#who-is-removed) has what is left.

**Test.** `a_removal_voids_an_invitation_that_the_founder_has_no_note_of_however_slow_her_clock_is` in `crates/net/src/members/tests.rs`, and `tests/test_restored_list.py`.

**Cost.** The founder's list has one more number for each name. A name that is added by a founder who has yet to hear of its removal gets a void invitation. Only a trust in her clock could prevent that. Once she has heard, `list` says so, and she can add the name again.
