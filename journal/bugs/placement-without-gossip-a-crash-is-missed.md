# Without gossip, idle nodes miss a crash for four minutes

**Status:** open (waits)

**How it showed.** Found by an independent test of the core. After a sole holder's crash, free peers left the hole open, and an answer waited 231 s. An idle gateway's `/health` was 200 for 240 s. With gossip these took 7 to 14 s, and 5 s.

**Cause.** Inferred: nobody probes a peer that has once answered, so its death shows only when its advert expires.

**Tried.** Nothing yet. The test shows the hole, open for 228 s, and stands for `/health` too.

**Test.** `without_gossip_a_free_peer_closes_a_hole_within_a_minute` in `crates/protocol/src/placement/known_issues.rs`, expected to fail.

**Cost.** None.

**Known issue.** With `--no-gossip`, a crashed holder is missed only after about four minutes. Until then no free peer takes its blocks, and an idle gateway's `/health` stays 200.
