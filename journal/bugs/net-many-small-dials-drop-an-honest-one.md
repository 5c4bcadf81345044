# A stranger who had a little wait for each of many nodes could have an honest dial dropped

**Status:** fixed

**How it showed.** Found by attacking [the fix for many strangers](net-many-strangers-fill-a-queue.md). 1.5 MiB of the node's own waited for another, and one address caused 1 MiB to wait for each of 140 nodes that did not exist.
The honest dial was dropped with all its messages. As there, the test calls the wire directly.

**Cause.** At the limit on all buffers together, the fullest dial went first, whoever had caused the others.

**Fix.** Each dial counts for whoever has caused most of it. Those of the cause with the most bytes go first, and the node's own last (`net/src/wire/buffer_limit.rs`).

**Test.** `and_those_who_have_a_little_wait_for_each_of_many_nodes` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** Only by reading. A stranger who adds to an honest dial until it counts as theirs loses those frames first, and the dial is then the node's own again.

**Cost.** None. As within one queue, an honest client may be the largest among many small causes.
