# A peer that one session has convicted serves the client's others

**Status:** fixed

**Found by** an independent test of swarms at their defaults, on real processes.

**How it showed.** One request named a sole holder as a liar. A running answer of the same gateway took 733 more tokens from it, and ended normally. So did the next request, once the honest holders had left.

**Cause.** A conviction belonged to the session that had set the test. The client kept only who had been in a dispute, and excused the blocks that such a peer held alone.

**Fix.** `client/verify/reputation.rs` is the client's one record, and every session follows it. See [the design](../contradictions.md).

**Test.** `an_answer_takes_no_more_tokens_from_a_holder_that_another_request_has_caught` and the test after it in `crates/lab/tests/simulation/faulty_holders.rs`.

**Cost.** Two peers that collude can get an honest one convicted for all of a client's sessions, until two honest holders agree or an hour has passed.
