# N13. A remembered peer decided a restarted founder's address

**Status:** fixed

**How it showed.** A stranger made the founder advertise `203.0.113.7:9`, or print the stranger's address, or never serve. With her own gateway running, Ada
announced her inside address in place of her router's.

**Cause.** The first remembered peer to answer was put among the nodes to join by, and was then trusted and waited for like one that the user had named.

**Fix.** `NodeOptions` says which nodes are only remembered. A founder asks none of them where it is dialed, and waits for none: they only lead it into the DHT.
Another peer believes them about the address that it calls them from, its router's, and that of its last run, and else takes a relay. In a public swarm it sends
others to a named node. A node rejoins through up to three remembered peers, so that the quickest cannot hide the rest.

**Test.** `a_remembered_stranger_does_not_decide_where_a_peer_is_dialed` in `tests/test_friends.py`, and
`a_founder_does_not_wait_for_a_stranger_that_it_remembers` in `crates/net/tests/swarm.rs`.

**Attacked.** The fix made a founder [choose her blocks blindly](commands-founder-chooses-blindly.md) without gossip. And a gateway that had rejoined through a stranger
sent its dashboard's visitors to that stranger. It now names the node that a peer would:
`visitors_are_sent_to_a_named_node_and_not_to_a_remembered_stranger` in `crates/gateway/src/directory.rs`.

**Cost.** A peer with no `--data` and a port that was forwarded by hand takes a relay, if it starts while its named nodes are down. Rejoining takes up to 0.3 s
longer.
