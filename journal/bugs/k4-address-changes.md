# K4. A peer that was given `--announce`, or moved behind a router, stayed out of reach until it was restarted

**Status:** fixed

**How it showed.** Its blocks had no holder, though it was running and could call others. A change of only the router's address had never been tested.

**Cause.** A given address was never checked, and a probe that could not reach the peer was ignored.

**Fix.** A peer that its probers can no longer dial becomes a relayed peer, goes on probing, and announces an address again when it has one. Strangers
are believed on that only if the machine has lost its own address. A given address is watched once some node has dialed it there, and only such a
witness is believed that it has changed. In a private swarm a witness is also believed about a router's new address, so a founder follows that too.
[One case is left](k4-public-founder-s-router.md).
The test of a router's change found a pause of 38 s: libp2p's AutoNAT dials back the address of any connection with the prober, also of a dead one from before
the move. We now answer probes ourselves (`reach/call_back.rs`), at the address of the connection that asks.

**Test.** `a_peer_that_moves_behind_a_router_takes_a_relay`, `a_given_address_follows_its_router` and `a_private_founder_follows_its_router` in
`tests/test_nat.py`, and `a_stranger_is_believed_only_as_far_as_the_machine_bears_it_out` in `crates/net/src/reach/address_watch.rs`.

**Attacked.** One break: [a stranger could name the peer's private address](net-stranger-names-home-address.md).

**Cost.** A peer with `--announce` makes one probe after its start. One that has lost its address makes one every 30 s.
