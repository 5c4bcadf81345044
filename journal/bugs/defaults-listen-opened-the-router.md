# `--listen` had the router open a swarm with no key to the internet

**Status:** fixed

**How it showed.** `relay serve --listen 192.168.0.2:4001` behind miniupnpd left a forwarding rule for port 4001. Its owner had named a local address, and anyone on the
internet could join, use the swarm and fetch its weights. `--listen 0.0.0.0:4001`, the systemd unit and a public swarm's invitation did the same.

**Cause.** One condition, "it was given `--listen` or an invitation", stood both for answering mDNS and for asking the router.

**Fix.** The router is asked only under `--port-mapping`, or for a private swarm's invitation, made or taken, when `--listen` names no single address (`Args::wishes` in
`relay/src/serve/mod.rs`). Demanding the flag for invitations too was rejected: inviting friends is the request to be reached, and nobody passes that port without the key.
`--swarm-key` alone says nothing of who is to reach the peer, so it opens nothing.

**Test.** `no_port_is_forwarded_unless_its_owner_has_asked` in `tests/test_friends.py`: eight commands behind miniupnpd.

**Cost.** A public founder at home needs one more flag. A public volunteer without it is reached through a relay.
