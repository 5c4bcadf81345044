# S13. A crowd of invented peers delayed new sessions

**Status:** fixed

**How it showed.** On processes, 10 invented peers cost nothing, 100 delayed first tokens by up to 12 s, and 1,000 by 33 s. A stream of 110 a second had
requests refused as `busy` or `no_holder` in a nearly empty swarm.

**Cause.** A client chooses by adverts, and loses a time-out on each invented peer that it tries. Peers passed them all on, and found them out only a few at a time.

**Fix.** A peer that gossip has brought, and that has never answered, is a *rumour* (`membership/table/rumours.rs`). 16 that have come within 20 s are a crowd.
Once two of them have been silent to a client, and fewer have answered, it tries them and later rumours only for blocks that have no other holder. A peer pings six at random
(`membership/member/crowd_check.rs`), and unless two answer it
reports them all down, which its clients learn by their next sync. For a minute, or until the flood ends, it takes a new peer only in person or from the DHT, and
pings a few of those that its partners name.

**Test.** `a_thousand_invented_peers_do_not_hold_up_a_first_token` and `a_peer_soon_stops_passing_on_a_flood_of_invented_peers_and_still_learns_of_true_ones` in
`crates/protocol/tests/strangers/false_adverts.rs`. The peers at first went by their ordinary probes, and 30 identities that came in person then covered for 970 others:
`a_few_strangers_who_come_in_person_do_not_vouch_for_a_crowd_of_invented_ones`.

**Attacked.** A crowd that introduces itself in person, once, is no rumour, and [is not found out](s13c-a-crowd-that-answers-pings.md).

**Cost.** Six pings in 10 s from each peer while a herd joins. The first seconds of a flood still cost a session two time-outs or more. During one, news of a true peer's joining spreads by syncs and pings, in
some seconds, and no longer by pushes. A true peer that joined with the crowd may be reported down once.
