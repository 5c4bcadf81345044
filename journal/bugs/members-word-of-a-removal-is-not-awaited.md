# A node that could have heard of a removal took a removed member's word

**Status:** fixed

**Found by** reading the rule for a node that has been away, for the cases in which [it could have known](members-nobody-who-knows-is-up.md).

**How it showed.** In tests. A client went on as soon as two members had answered, though the founder's answer was still on its way, so two removed members who were quicker could get its prompt.
And a peer that had met Eve, and then heard from Carol that Eve was removed, counted both as its two witnesses.

**Cause.** The wait for all was a peer's alone, and a witness was never looked at again.

**Fix.** A client waits as a peer does: for the founder, or until all have had their 2 s. A witness whose removal is learned before the peer is current no longer counts.

**Test.** `two_quick_members_do_not_spare_a_client_the_wait_for_the_founder` and `a_member_who_turns_out_to_be_removed_is_no_witness` in `crates/net/src/members/tests.rs`.

**Cost.** While the founder is off and some known address is silent, a member's command starts up to 2 s later.
