# An error names a file as INVITATION

**Status:** fixed

**Found by** two failures, in about 180 runs, of `one_who_has_deleted_her_key_by_mistake_goes_back_as_the_refusal_says`. The first one's output was lost.

**How it showed.** The refusal of a replaced key told its user to delete a file that did not exist.

**Cause.** If an argument is an invitation, errors hide every word of 16 letters of base 32. A key's file is named by 16 hexadecimal digits, and one such name in a hundred has no 0, 1, 8 or 9.

**Fix.** A word of hexadecimal digits alone is no piece of an invitation.

**Test.** `a_hash_is_not_taken_for_a_piece` in `crates/relay/src/swarm/invitation.rs`.

**Cost.** One piece of 16 letters in seven million is not hidden.
