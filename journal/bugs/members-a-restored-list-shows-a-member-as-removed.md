# After a restore, `members list` showed a working member as removed

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After the backup, Ada was removed and added again. The restored founder heard of the removal from the peers, and `list` showed Ada as removed while she got tokens.

**Cause.** Removals spread and invitations do not, so the list knew only the first half of what had happened.

**Fix.** A removal that a whole list lacks puts its name in doubt. `list` then says so, and gives no date of removal, until the founder removes or adds that name.

**Test.** `a_restored_list_does_not_show_as_removed_one_who_may_have_been_added_again` in `crates/relay/tests/swarm/members.rs`.

**Cost.** One who really is out is shown in doubt too.
