# K16. A `route` named peers that did not compute the token

**Status:** fixed

**How it showed.** The fuzzer's seeds 417215 and 8427, after a cut. In the test's world, 25 tokens arrive at once under a route whose first hop cannot
have computed them.

**Cause.** A ring runs up to 32 tokens ahead, and goes on doing so beyond a cut. The client replaces the first hop and keeps the last.
`Pipeline::on_outputs` (`protocol/src/client/pipeline/events.rs`) takes whatever a hop of the route sends, so at the heal it delivers what the old
first hop fed that one. The tokens are right, and that peer was in an earlier route.

Seed 9888 is the checker's error: its route has one hop throughout, whose outputs had queued for 0.7 s on its uplink when a slow spell began.

**Fix.** No token that rests on a hop which has left the route is delivered until its successor has sent the same rows. Seeds 417215 and 8427 pass. The checker's
error in 9888 is not mended.

**Test.** `after_a_cut_tokens_come_through_the_peers_that_the_route_names` in `crates/lab/tests/simulation/cuts.rs`.

**Attacked.** The changes to `cuts.rs` were reviewed independently. This test and [K10b's](k10b-peers-move-during-a-cut.md) are additions. The older ones keep their worlds, cuts and limits, and their seed is now set to the 1 that it was.

**Cost.** Tokens that a ring had computed ahead wait for the new hop.
