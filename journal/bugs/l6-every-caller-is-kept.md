# L6. A node kept some memory for every identity that had ever called it

**Status:** fixed

**How it showed.** Under 47,000 one-shot clients a bootstrap node grew from 23 to 44 MB, and none of it came back.

**Cause.** `libp2p-connection-limits` empties a peer's set of connections, and never removes it.

**Fix.** `InboundLimit` counts each node's connections, and forgets a node with its last one. That behaviour is gone, and so is `libp2p-dcutr`, which
kept an entry for each hole punched.

**Test.** `callers_that_have_gone_leave_nothing_behind` in `crates/net/tests/memory.rs`.

**Attacked.** By reading each table that is kept by node, connection or address in the new code. Each entry ends with its connection, its dial or its
time.

**Cost.** None.
