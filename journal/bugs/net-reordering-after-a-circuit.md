# Messages could overtake each other when two direct connections replaced a circuit

**Status:** fixed

**How it showed.** In a test of our own hole punching, 25,000 messages came early.

**Cause.** A direct connection is not read until the circuit before it has drained. But only the first one was held back, and a caller that was both
dialed back and punched through to may send on the second. A busy caller could also open a second circuit, which drained first and ended the wait.

**Fix.** Each direct connection waits until all circuits to its node that have been closed have drained. No circuit is dialed for messages that have left.

**Test.** `messages_keep_their_order_though_two_direct_connections_replace_a_circuit` in `crates/net/src/node/tests/circuits.rs`.

**Cost.** None.
