# A faulty visitor gets a block's only honest holder barred

**Status:** open (waits)

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** A peer with one wrong weight served beside one honest holder for 9 s, and left. That gateway then refused every request, though a new client was served.

**Cause.** Of two holders that differ, a client cannot tell which is wrong. It leaves neither unchecked for an hour (`Census::disputants`), or a liar would win by outlasting the other.

**Tried.** Forgetting a dispute when one party leaves is what the code did, and it gave a liar the blocks. A right answer goes before the 10 s. [Answers that two holders gave earlier](verifying-a-client-forgets-the-known-answers.md)
now settle it.
So does [the client's own answer](../true-answers.md). What is left is a liar that passes the test, or a block too large for a client to load. The client then gets the very same messages as one whose old holder lies and whose visitor is honest,
so no rule can serve the first and protect the second.

An answer that is under way [keeps trying](verifying-a-dispute-has-no-end.md) until its stall time-out, or [ends with an error](verifying-a-faulty-heir-keeps-its-hop.md) if the newcomer contradicts it.

**Test.** `the_honest_holder_serves_once_the_liar_has_left` in `crates/protocol/tests/strangers/disputants.rs`.

**Known issue.** If a liar that passes the known-answer test joins a block's only holder, a client or gateway cannot tell which is right. Answers that needed the newcomer fail or wait until `--stall-timeout`, and it refuses new requests for up to an hour after the liar has left. So it may after a faulty peer, if a block takes over 2 GiB. Add a holder, or restart the client.
