# A call from its own home hid from a peer that the internet could no longer dial it

**Status:** fixed

**How it showed.** Found by attacking [the fix for its own client](net-its-own-client-hides-a-move.md). A call from another machine behind the same router ended the peer's doubt about its address,
and outweighed a prober that could not reach it. The test calls the watch directly.

**Cause.** Any call from another machine counted, although one from a private address has not passed the router.

**Fix.** A peer that announces an address of the internet does not count calls from private addresses, once it has had one from a public address. Behind a proxy such as Docker's all calls seem private, so there they still count.

**Test.** `nor_does_one_from_its_own_home_unless_all_calls_seem_to_come_from_there` in `crates/net/src/reach/address_watch.rs`.

**Attacked.** Only by reading. A neighbour whose address is a public one, as with IPv6 or on a campus, still counts as a caller from outside.

**Cost.** A peer that only its own home calls may probe every 30 s while its connections break.
