# One peer could stop a verified session by refusing it, or by withholding rows from a reader that could not be spared

**Status:** fixed

**How it showed.** No token in 60 s, with two honest holders of every block, when the other side had touched both.

**Cause.** A holder that refuses counted as one that the side may use, so the holders were not shared out anew. And a stuck hop is blamed together
with its reader, while [C9](c9-a-verified-session-keeps-a-stuck-peer.md) acted only if the swarm could spare both.

**Fix.** After 2 s without a token, the last holders that refuse a side count as stuck. The new partition does without as many of the stuck as the
swarm can spare, in random order (`client/verify/disputes.rs`).

**Test.** `so_it_does_a_peer_that_refuses_it` in `crates/protocol/tests/strangers/holdups.rs`;
`a_verified_session_leaves_a_hop_that_withholds_its_rows_although_it_cannot_spare_their_reader` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Cost.** Both chains then start again from the tokens, also where the peer is honestly full.
