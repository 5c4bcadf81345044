# S1b. Invented holders could still close a peer for some seconds every ten minutes

**Status:** fixed

**How it showed.** Of [S1](s1-invented-holders-drain-a-peer.md) one drain was left, of at most 8 s, after which the peer was wary for ten minutes.

**Cause.** Until a drain had been in vain, a peer drained on adverts alone.

**Fix.** Before every move, a peer probes the other claimants of its blocks while it still serves, and drains only if the move holds up without those
that have not answered (`placement/witnesses.rs`). This had been tried before, and undone because its pings changed the history of simulated worlds
so that tests on fixed seeds met other bugs.

**Test.** `a_stream_of_invented_holders_never_makes_a_sole_holder_drain` in `crates/protocol/tests/strangers/false_adverts.rs`.

**Attacked.** Six strangers that answered pings said that they were loading, draining or about to come, in twelve combinations. The holder never drained in 2 minutes.

**Cost.** A few pings before a move, and one more review (3 s) if their answers take over 1.5 s.
