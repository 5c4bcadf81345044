# A fault that began after a sole holder's last test gave a normal end

**Status:** fixed

**Found by** an independent test of verified sessions, and by reading the gateway.

**How it showed.** An answer of under 10 s took one test, at its start. An answer that the gateway ended at a stop string was not even asked whether its tokens stood.

**Cause.** Nothing tested a holder between its last periodic test and the end.

**Fix.** [A last test](../sole-holders-tested.md) comes before the normal end, also of hidden states and of an answer that its caller finishes early.

**Test.** `a_fault_that_begins_after_the_first_test_fails_even_the_shortest_answer` and the next two in `crates/protocol/tests/strangers/lapses.rs`.

**Cost.** The end of such an answer comes one round trip and one test later. The tokens come as before, but for the last piece before a stop string.
