# A third chain was given up for one late answer

**Status:** fixed

**How it showed.** With three holders of a block, a forger among them and 1% of messages lost, a verified request was refused after 28 s of new chains.

**Cause.** While one holder was a suspect, the others sufficed only for two chains. All three were dropped, and the new pair could again only differ.

**Fix.** The third chain stays until that peer has been a suspect for 1.5 s.

**Test.** Seed 134 of `one_liar_changes_nothing_where_only_its_own_blocks_are_sure_to_have_a_second_holder` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Cost.** Up to 1.5 s more, if one of only three holders dies during a dispute.
