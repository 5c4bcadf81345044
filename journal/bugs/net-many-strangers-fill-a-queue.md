# Strangers at many addresses could still have everybody's messages to a node dropped

**Status:** fixed

**How it showed.** Found by attacking [the fix for one stranger](net-a-stranger-fills-a-node-s-queue.md). 1.5 MiB of the node's own waited for another, and 70 addresses caused 1 MiB each. The dial was dropped with all
its messages. As there, the test calls the wire directly.

**Cause.** The queue went through the causes from the largest down, and gave up on reaching the node's own, however small a share that was.

**Fix.** It passes over the node's own frames. A connection or a dial now ends only if over three quarters of what waits is the node's own, or answers to the other side.

**Test.** `so_do_strangers_at_many_addresses` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** Independently. Its test fails without the fix. [Many small dials](net-many-small-dials-drop-an-honest-one.md) got round it at the limit on all buffers together, which is fixed.

**Cost.** None. Among many small causes, an honest one may be the largest, and then loses its frames too.
