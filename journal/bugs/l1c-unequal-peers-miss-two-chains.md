# L1c. Peers of unequal sizes could miss two whole chains

**Status:** fixed

**How it showed.** One case of L1. Four peers with 36, 46, 50 and 60 of 96 blocks, joining in four orders, left some block with one holder in 13 of 40 simulated worlds.

**Cause.** Only one way of pairing them makes two chains, and each chooses before the later ones are known. Afterwards peers slid only towards a block with no
holder, and a move had to double a span's worth.

**Fix.** In an idle swarm of up to 24 peers, with the memory for two chains but not for three, all search for the two chains that the fewest moves lead to (`placement/search.rs`).
They move one at a time, and give up only blocks that another holds. No move for another gain may then undo it. Of 700 fresh worlds with 4 to 24 peers of random sizes, half of them with
not a block to spare, 255 failed the second test below, and now none does. Of 1,500 fresh seeds of the fuzzer 2 failed, and now 1 of those.

**Test.** `unequal_friends_with_room_for_two_chains_hold_every_block_twice` in `crates/lab/tests/simulation/placement.rs`. `idle_peers_of_any_sizes_find_two_chains_if_there_are_any_and_then_stay`
and `peers_move_towards_two_chains_only_once_they_have_no_sessions_and_around_those_that_are_pinned` in `crates/protocol/src/placement/tests.rs`.

**Attacked.** No break in 150 fresh worlds where a session came and went, nor in 160 with three crashes amid the moves, half of them without gossip. By reading, a peer that is chosen to move and never does
also stops the others' ordinary moves, while every block has a holder.

**Cost.** Some peers fetch other blocks, and lose their cached prefixes. It takes up to a minute besides the fetching, or 8 minutes without gossip, and waits for a time with no session.
While a block has one holder, an idle peer may search for 15 ms every 3 s. More peers than 24 with nothing to spare still miss, so [the plan no longer counts on them](l1d-plan-counts-more-standbys.md).
