# Verified sessions can fill only half of the smaller of two holders

**Status:** open (admission)

**Found by** reading, once [one pipeline](../one-pipeline.md) had replaced two.

**How it showed.** Two holders of 4,096 positions refused the fifth verified answer of 500 as `busy`, although a loss would have asked no further room for any.

**Cause.** `server/second_chain.rs` keeps room for a sole holder to cache a session twice.

**Tried.** 86b6e1ed took that reserve away, since hops now have [seams](../pieces.md), and was undone. An independent test let a peer with half of the blocks join, and killed one of the two.
The hops had begun with no seam there, so the survivor had to cache the other half twice. Answers stood still for 10 to over 43 s, in 4 of 5 stories.
One answer that cannot fit twice has its hop replaced by pieces, and goes on after 6 s. The reserve can go once that is chosen by the room that is free, and not by the whole KV cache.

**Test.** `test_two_holders_fill_their_kv_caches_with_verified_answers_which_all_outlive_a_loss` in `tests/test_known_pieces.py`, expected to fail.

**Known issue.** Where a block has only two holders, verified answers are refused as `busy` once they fill half of the smaller KV cache.
