# A faulty visitor gets a block's only honest holder barred

**Status:** open (waits)

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** A peer with one wrong weight served beside one honest holder for 9 s, and left. That gateway then refused every request, though a new client was served.

**Cause.** Of two holders that differ, a client cannot tell which is wrong. It leaves neither unchecked for an hour (`Census::disputants`), or a liar would win by outlasting the other.

**Tried.** Forgetting a dispute when one party leaves is what the code did, and it gave a liar the blocks. A right answer goes before the 10 s. [Answers that two holders gave earlier](verifying-a-client-forgets-the-known-answers.md)
now settle it.
What is left is a client that has never seen two holders agree, or a liar that passes the test. It gets the very same messages as one whose old holder lies and whose visitor is honest, so no rule can serve the first and protect the second.
Only computing the block itself would, for which a client has no weights.

**Test.** `the_honest_holder_serves_once_the_liar_has_left` in `crates/protocol/tests/strangers/disputants.rs`.

**Known issue.** If a peer that computes wrongly joins a block's only holder, a client or gateway that has never seen two of its holders agree cannot tell which is right. Answers that needed the newcomer fail, and it refuses new requests for up to an hour after the faulty peer has left. So it does after a liar that passes the known-answer test. Add a holder, or restart the client.
