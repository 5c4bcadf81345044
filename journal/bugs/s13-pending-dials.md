# S13. A client could take all of a peer's files with dials

**Status:** fixed

**How it showed.** 2,000 specs a second, each naming a source that does not answer, took all 4,096 files of a peer.

**Cause.** Each spec causes a dial of up to 5 s, and nothing limited how many were under way.

**Fix.** A dial that answers a message is counted for the address that the message came from, whether it goes straight, through a relay, or to a node
that is said to have moved. Beyond 512 such dials, or an eighth of the files, an address gets only eight. Repeated subscriptions count as one address.
A dial that is refused is reported as one that failed.

**Test.** `one_address_cannot_make_a_peer_dial_without_limit_nor_keep_it_from_dialing_for_another` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** [Three ways round the limit](net-dials-beyond-the-limit.md) were found and closed. Some 64 addresses together
[could fill it](net-many-addresses-fill-the-dial-limit.md).

**Cost.** During such a flood, a subscription whose connection has broken may not be dialed again until its client sends a spec.
