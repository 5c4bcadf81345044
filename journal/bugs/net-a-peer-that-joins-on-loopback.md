# A peer that joins at `localhost` tells other machines to dial loopback

**Status:** open (other)

**Found by** an independent test of the core.

**How it showed.** A founder added a peer on her own machine with `--join localhost:4001`. Other machines got `no_holder` for its blocks, or waited for it as a second holder.

**Cause.** `default_socket` and `probe` judge only by the address that a peer joins by, so it neither listens beyond loopback nor takes a relay.

**Tried.** Nothing yet. The peer could take a relay if the node that it joins by is dialed beyond loopback.

**Test.** `a_peer_that_joins_on_loopback_serves_other_machines` in `tests/test_routers.py`, which is expected to fail.

**Cost.** None.

**Known issue.** Other machines cannot reach a peer that has joined at `localhost` with no `--listen`, and may be refused because of it. Join by the machine's own address.
