# One visitor's proof cost the last copy

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Ada had the only lasting copy of four blocks. A visitor fetched them, and was up while she took other blocks under `--disk`. He then left, and they were on no disk.

**Cause.** [Any one proof](weights-a-full-disk-loses-the-last-copy.md) was enough, so a peer would take a swarm from two copies to one, on a machine that had come a minute before.

**Fix.** A part goes on proofs from two stores, from one node that has had it for 15 minutes, or from the model's own files on a named node or in a private swarm. A new question, `Ask::Place`, tells stores apart. [The reasons](../deleting-weights.md#how-many-copies).

**Test.** `a_newcomer_s_copy_is_not_enough_even_for_two_peers_but_a_second_copy_is` and the test after it, in `crates/net/src/weights/room_tests.rs`, and `test_a_peer_that_is_given_other_blocks_keeps_a_last_copy_until_two_others_have_it` in `tests/test_small_disks.py`.

**Cost.** With just one other copy, a peer on a full disk takes other blocks 15 minutes later, and a hole may stay open for that long. A restart begins that time again. Nodes of earlier releases count as one store together.
