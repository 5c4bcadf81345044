# A forger stopped a verified session that had too few holders for a third chain

**Status:** fixed

**How it showed.** With two honest holders of every block, the same two chains were started again and again, the forger in one of them.

**Cause.** Chains that only differ brought no doubt on anybody, and a partition prefers the peers that have been shown.

**Fix.** Where no third chain can decide, the peers of both are doubted, and the next pair does without the most doubted that the swarm can spare. The
forger is in every such pair, and so soon the most doubted.

**Test.** `a_verified_session_that_has_no_holders_for_a_third_chain_still_gets_rid_of_a_forger` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Attacked.** Independently, on 4,600 random worlds, verified wherever the holders sufficed, with a forger and cuts between peers. No token was wrong.
Another world showed [a peer that answers only pings](client-a-peer-that-answers-only-pings-hangs-a-verified-session.md).

**Cost.** None.
