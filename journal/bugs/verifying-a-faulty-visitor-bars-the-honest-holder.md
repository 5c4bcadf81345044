# A faulty visitor gets a block's only honest holder barred

**Status:** open (waits)

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** A peer with one wrong weight served beside one honest holder for 9 s, and left. That gateway then refused every request, though a new client was served. An answer that was running on the honest holder alone
took such a newcomer as its witness or heir, stopped, and did not resume when it left. Before disputes were remembered, it did resume, or never took that witness.

**Cause.** Of two holders that differ, a client cannot tell which is wrong. It leaves neither unchecked for an hour (`Census::disputants`), or a liar would win by outlasting the other.
Two things bring more answers into such a dispute than need be. `needs_more_holders` seeks a recruit once the holder's spare room is less than the answer's whole length, and `Recruit::is_ready` enlists one that contradicts the tokens. Such a needless recruit also cost a wait of 18 s when it was sound and crashed.

**Tried.** Forgetting a dispute when one party leaves is what the code did, and it gave a liar the blocks. A right answer goes before the 10 s. The two narrower causes have had no attempt.

**Test.** `the_honest_holder_serves_once_the_liar_has_left` in `crates/protocol/tests/strangers/disputants.rs`.

**Known issue.** If a peer that computes wrongly joins a block's only holder, answers stop, even those that were running. Their client or gateway then refuses that holder for up to an hour after the faulty peer has left. Add a holder, or restart the client.
