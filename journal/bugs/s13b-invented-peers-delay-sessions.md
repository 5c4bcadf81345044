# S13. A crowd of invented peers delayed new sessions

**Status:** fixed

**How it showed.** On processes, 10 invented peers cost nothing, 100 delayed first tokens by up to 12 s, and 1,000 by 33 s. A stream of 110 a second had
requests refused as `busy` or `no_holder` in a nearly empty swarm.

**Cause.** A client chooses by adverts, and loses a time-out on each invented peer that it tries. Peers passed them all on, and found them out only a few at a time.

**Fix.** A peer that gossip has brought, and that has never answered, is a *rumour* (`membership/table/rumours.rs`). If 16 have come within 20 s, and two have
been silent and fewer have answered, a node takes them all for invented. A client then tries them, and later rumours, only for blocks that have no other holder. A peer
reports them down, which its clients learn by their next sync. For a minute, or until the flood ends, it takes a new peer only in person or from the DHT, and
pings a few of those that its partners name.

**Test.** `a_thousand_invented_peers_do_not_hold_up_a_first_token` and `a_peer_soon_stops_passing_on_a_flood_of_invented_peers_and_still_learns_of_true_ones` in
`crates/protocol/tests/strangers/false_adverts.rs`.

**Attacked.** Not yet.

**Cost.** The first seconds of a flood still cost a session two time-outs or more. During one, news of a true peer's joining spreads by syncs and pings, in
some seconds, and no longer by pushes. A true peer that joined with the crowd may be reported down once.
