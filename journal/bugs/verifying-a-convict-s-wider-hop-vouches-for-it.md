# A convicted sole holder's wider hop vouched for the tokens that rested on it

**Status:** fixed

**Found by** [the fuzzer](../witnesses-compared.md), as an answer that never ended.

**How it showed.** In seed 2543 of `relay lab fuzz --liars --where-possible --drafts` a sole holder lied and was convicted, but its user was not told that the delivered tokens were disproved. The honest holder that came next was outvoted, again and again.

**Cause.** The peer had been a hop before it was left alone with some of that hop's blocks, and so had a second replica of just those. The ledger noted that one's receipt as unchecked, but the wider hop's as proven.
After the conviction that receipt confirmed the last position by itself.

**Fix.** No receipt is proven that has a block in which no other peer is beside it.

**Test.** `a_wider_hop_of_a_sole_holder_does_not_stand_for_its_word_once_it_is_convicted` in `crates/protocol/src/client/pipeline/ledger/tests.rs`.
