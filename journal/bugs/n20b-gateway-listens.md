# N20b. A gateway listened for nodes on all interfaces

**Status:** fixed

**How it showed.** One case of N20. OPERATING.md says that gateways only dial out. One could be dialed and joined by, and was a relay.

**Cause.** Its member of the swarm chose its socket as `serve` does.

**Fix.** Without `--listen` the member listens on loopback, and in a swarm on other machines acts as a peer that cannot be dialed.

**Test.** `a_gateway_only_dials_out_unless_it_is_told_to_listen` in `tests/test_friends.py`.

**Attacked.** The listening sockets of four gateways, `generate` and `up` were listed, with invitations, `--nearby` and `--no-gossip`. Two gateways had a port on their network, as any client opens for hole punching. Nobody could join by it.

**Cost.** Such a gateway takes a place at a relay, as one behind a router always did. Nobody can join by it.
