# Without gossip, idle nodes missed a crash for four minutes

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** After a sole holder's crash, free peers left the hole open, and an answer waited 231 s. An idle gateway's `/health` was 200 for 240 s. With gossip these took 7 to 14 s, and 5 s.

**Cause.** Nobody probed a peer that had once answered, so its death showed only when its advert expired.

**Fix.** A peer that can move keeps in touch with one holder of each block, every 12 s (`membership/member/holder_check.rs`). A client's survey pings the peers that it has not heard for 5 s, or in a large swarm for up to a minute.

**Test.** `without_gossip_a_free_peer_closes_a_hole_within_a_minute` in `crates/protocol/src/placement/thin_tests.rs`, whose hole is open for 18 s where it was for 228, and the test after it.

**Cost.** Without gossip, a peer sends about one ping a second where a chain has twelve hops.
