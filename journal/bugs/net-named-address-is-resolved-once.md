# Nodes that joined by `HOST:PORT` never found a founder who came back with a new identity

**Status:** fixed

**Found by** an independent test of the network under faults, and one of the defaults.

**How it showed.** A gateway said `unreachable` for good, and peers formed a second swarm behind the same address.

**Cause.** The address was turned into a key once, at the start, and every later dial demanded that key. A host's name was looked up only once too.

**Fix.** When a dial to a node that it joins by fails, a node greets the named place again, at most every 3 s, and takes whoever answers with its model and its swarm's key (`net/src/join_watch.rs`). An address that names a key still demands it.

**Test.** `those_who_joined_by_a_bare_address_find_a_founder_with_a_new_identity` and the story after it, in `tests/test_comebacks.py`.

**Cost.** One more dial every 3 s from each node that misses such a place.
