# C7. One liar stopped a verified session for good

**Status:** fixed

**How it showed.** About 200 routes and no token in 60 s, with up to ten other holders of every block.

**Cause.** A mismatch at the last boundary brought doubt only on last hops, so a lying first hop was chosen again. And a side that starved cleared all
doubt at once, the liar's too.

**Fix.** As for [C8](c8-k2-false-verdicts.md): all parties are doubted, disputes are counted for each, and only those that the swarm cannot spare are
let back in.

**Test.** `a_false_mismatch_does_not_stop_a_verified_session_that_has_three_holders_of_every_block` and the test after it, in
`crates/protocol/tests/strangers/holdups.rs`.

**Attacked.** Random worlds with one liar (`crates/protocol/tests/strangers/random_worlds.rs`) found [a forger that was chosen for
ever](client-a-forger-without-a-third-chain.md).

**Cost.** After a dispute the session avoids more honest peers than before, while others have room.
