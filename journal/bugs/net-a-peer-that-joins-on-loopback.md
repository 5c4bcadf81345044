# A peer that joined at `localhost` told other machines to dial loopback

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** A founder added a peer on her own machine with `--join localhost:4001`. Other machines got `no_holder` for its blocks, or waited for it as a second holder.

**Cause.** `default_socket` and `probe` judged only by the address that a peer joined by, so it neither listened beyond loopback nor took a relay.

**Fix.** Once any node says that it is dialed beyond loopback, such a peer takes a relay (`net/src/node/circuits.rs`). It calls a relay on its own machine by loopback, as that machine's clients do, and advertises the relay's outside address.
Listening on all interfaces was not chosen: a probe from the same machine passes through no router or firewall, and would call any port reachable. An explicit `--listen` on loopback is left as it is.

**Test.** `a_peer_that_joins_on_loopback_serves_other_machines` and the story after it, in `tests/test_routers.py`.

**Cost.** A caller that can neither be dialed nor punch a hole reaches that peer through the founder's process.
