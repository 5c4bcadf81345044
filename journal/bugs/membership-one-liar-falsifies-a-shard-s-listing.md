# Among over 1,024 peers, one liar can hide or invent peers in `relay status`

**Status:** open (strangers)

**Found by** a reading of the code.

**How it showed.** In a simulated swarm of about eight shards, a peer that reported all others down hid them from a tour that asked it.

**Cause.** A [tour](../tours.md) asks one peer of each other shard, and believes it. No session is routed by a listing.

**Tried.** Nothing. Asking two peers of each shard would double a tour's traffic, and raise the price only to a second identity.

**Test.** `one_peer_that_reports_its_shard_down_hides_nobody_from_a_tour` in `crates/protocol/src/membership/discovery/tests.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a swarm of over 1,024 peers, a liar that `relay status` or a gateway happens to ask about its shard can hide or invent peers in that one listing.
