# A stranger who made 64 MiB wait for a node had everybody's messages to it dropped

**Status:** fixed

**How it showed.** Found by reading, while attacking [a neighbouring fix](net-a-refused-circuit-drops-others-messages.md). A client can make a peer send to a third node, by naming it as a source. Once 64 MiB
waited for that node, all of it was dropped, and the node was reported lost. The same held of the 128 MiB for all nodes together. The tests call the wire directly: no real stranger was shown to cause so much in time.

**Cause.** A queue did not know who had caused its frames.

**Fix.** It does, and a full queue drops the frames of the addresses that have caused the most, until a quarter is free. Only if over three quarters are the node's own frames, or answers to the other side
itself, does the connection or the dial end as before.

**Test.** `a_stranger_who_has_too_much_wait_for_a_node_loses_only_what_it_has_caused` and `so_does_one_who_has_too_much_wait_for_several` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** Independently. [Many addresses got round it](net-many-strangers-fill-a-queue.md), which is fixed.

**Cost.** The state machine is not told of such a drop. Any message may be lost, and is repeated.
