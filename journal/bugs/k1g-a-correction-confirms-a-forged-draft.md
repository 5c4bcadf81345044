# K1g. Another token's row could confirm a departed hop's draft

**Status:** fixed

**How it showed.** In an independent reading. No run has shown it.

**Cause.** It takes two peers of one ring that collude, and then leave. One forges the row of a right draft, which travels on. The last hop sends the first a wrong token for that position.
The forger's successor then sends the row of that token, which replaces the draft, and its reader tells the client that the position is confirmed. The client may by then have an output that came of the forgery,
with the true prefix, and has not yet heard of the first hop's mismatch.

**Fix.** A replica that has had drafts names the prefix of each row that it confirms (`tell_client` in `protocol/src/server/replica/inputs.rs`). The client counts that only once its own tokens have led to the same prefix.

**Test.** `the_row_of_another_token_confirms_no_draft_of_the_session_s_own` in `protocol/src/client/replica/vouching.rs`. `protocol/tests/strangers/draft_confirmations.rs` plays the whole sequence.

**Cost.** After a change of source, a few small messages in place of one.

The fix had [a fault of its own](drafts-polls-crowd-out-a-confirmation.md).
