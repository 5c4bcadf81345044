# N4. Datagrams from anywhere filled the memory of a peer that answers mDNS

**Status:** fixed

**How it showed.** 20 MB of unasked answers, sent by unicast from another network and without the key, left 1,075 MB in a private founder with `--memory 200MB`.

**Cause.** `mdns-sd` caches every answer that it hears, from any sender and without limit, even in a daemon that only answers.

**Fix.** The library is gone, for searching as well as answering. `relay/src/lan/dns.rs` reads and writes the two messages that nodes use, each packet by itself,
with bounds on names and pointers. `multicast.rs` drops senders that are on none of this machine's networks. A node answers only by multicast, at most four times a
second on a link, and on a thread of its own. So it cannot be aimed at a third party, and a flood takes no time from the network's thread.

**Test.** `a_peer_keeps_nothing_that_it_hears_by_mdns_and_is_still_found` in `tests/test_friends.py`, and those in `crates/relay/src/lan/dns.rs`.

**Attacked.** Five million damaged packets, with pointers, cuts and repeats, caused no panic, overflow or hang. The choice among several links was
only read.

**Cost.** The records are the same. A node now answers only the question for its service, and neither a lookup of its host name nor a listing of all services.
A neighbour on the same wire but in another subnet is ignored.
