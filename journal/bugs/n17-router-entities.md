# N17. Whoever answered as the router could hold up a peer's start, and take its memory

**Status:** fixed

**How it showed.** 300 kB of XML, with one entity used 20,000 times, held a start up for 75 s and took 2 GB.

**Cause.** `igd-next` builds a tree of the XML and expands its entities without yielding, so the limit of 2 s could not fire.

**Fix.** The library is gone. `relay/src/lan/upnp.rs` makes the search and the three requests. It reads at most 256 KiB of an answer and only searches that for
tags, in one pass, so entities and deep nesting mean nothing to it. It calls only the machine that answered the search, and follows up to 16 answers at once,
so a false router does not hide the true one by being slow.

**Test.** `a_false_router_s_xml_takes_none_of_a_peer_s_memory` in `tests/test_friends.py`, and those in `crates/relay/src/lan/upnp.rs`. `by_upnp` still runs against miniupnpd.

**Attacked.** Five million random mixes of tags and wide characters caused no panic in the search for tags. The rest was read, and nothing was found.

**Cost.** A router that describes itself at another address than the one that it answers from is not asked. No router but miniupnpd has been tried.
