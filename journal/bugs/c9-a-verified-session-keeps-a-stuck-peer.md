# C9. A verified session never left a stuck peer if the other side had touched the spare holders

**Status:** fixed

**How it showed.** Three holders, of which one stopped computing: no token in 60 s.

**Cause.** Holders were shared out anew only for a side that lacked a hop, and a hop that is granted and stuck is not lacking.

**Fix.** A hop that has been blamed for 2 s, and that its side may not replace, brings a new partition without its peer, if the others suffice
(`stuck_peers` in `client/verify/disputes.rs`).

**Test.** `a_verified_session_leaves_a_stuck_peer_although_the_other_side_has_a_standby_on_the_third_holder` in
`crates/protocol/tests/strangers/holdups.rs`.

**Attacked.** Random worlds with one liar (`crates/protocol/tests/strangers/random_worlds.rs`) found [two more ways to stop a
side](client-a-verified-side-is-refused.md), and [one to have it refused](client-a-false-full-refuses-a-verified-request.md).

**Cost.** Both chains then start again from the tokens.
