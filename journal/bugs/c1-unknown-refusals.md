# C1. A peer that answered every spec with `Unknown` was chosen again for ever

**Status:** fixed

**How it showed.** No token in 60 s beside idle honest holders, and up to 3,000 routes.

**Cause.** `Unknown` was taken for a restart, and nothing was held against the peer.

**Fix.** Between two tokens a peer may lose one replica that it has granted. Any further `Unknown`, and any for a replica that it never granted,
brings a rest, which doubles twice (`client/pipeline/refusals.rs`).

**Test.** `a_repair_leaves_a_peer_that_refuses_every_spec_as_unknown` and the two tests after it, in `crates/protocol/tests/strangers/holdups.rs`.

**Attacked.** Random worlds with one liar (`crates/protocol/tests/strangers/random_worlds.rs`) refused as `Unknown` always or now and then, and no
ordinary session hung.

**Cost.** A peer that restarts twice in one wait is asked again after 1 to 2 s.
