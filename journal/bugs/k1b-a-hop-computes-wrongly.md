# K1b. A hop that computes unverified blocks wrongly changes a session's tokens

**Status:** open (answers)

**How it showed.** A peer forges every row that it computes, with a running hash to match. The session ends normally, with another digest.

**Cause.** Each row of an ordinary session is computed by one peer, and the client has no blocks to check it with.

**Tried.** No fix keeps the other promises. Take a block with one holder. To the client, a swarm whose holder lies consistently looks just like an
honest swarm with other weights in that block, so it must either deliver the wrong tokens or deliver none from any sole holder, which breaks "survives
while every block has a live holder". A known-answer test or a replay of some rows does not help: a liar sees which rows are a session's, and one
false row changes a token. To be sure, every row must be computed twice. That is `--verify`, at twice the cost and with two holders of every block.
Proofs of computation would avoid the second holder, but cost the prover many times the computation itself.
A public swarm now [verifies by default](../verify-by-default.md), which leaves the blocks that have no second holder, and sessions that are not verified.
A stranger can still become a sole holder: by filling a hole, or by serving rightly under two identities until placement has moved the other holders elsewhere.
One identity no longer does, unless a hole calls them away. [liars.md](../liars.md) has that attempt, and the two designs that were weighed beside it.
Since [sessions outlive a second holder's crash](verifying-an-unusable-holder-counts-as-a-witness.md), 4 s of the other holder's silence or reloading are enough too.
The known-answer test catches only some honest faults: it misses one [in an expert that it does not pass](../true-answers.md), and a new fault gives wrong tokens until the next test.
The audit's `public` and `returning` show it.

**Test.** `one_peer_that_computes_wrongly_changes_no_token_of_an_ordinary_session` in `crates/protocol/tests/strangers/holdups.rs`, expected to fail.
The test before it shows that the same peer changes nothing in a verified session.
`a_liar_that_waits_for_the_other_holder_s_silence_changes_no_token` in `crates/protocol/tests/strangers/survivors.rs` is expected to fail too.

**Cost.** None.

**Known issue.** A peer that computes unverified blocks wrongly changes your tokens. In a public swarm those are by default the blocks that have no second
holder, or whose second holder has been silent or reloading for 4 s, and you are told of them. `--verify` refuses such a request instead. Private swarms verify only if asked.
