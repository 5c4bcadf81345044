# A client forgets the known answers, and so cannot tell a faulty newcomer from the honest holder

**Status:** fixed

**Found by** the search for evidence against [a faulty visitor](verifying-a-faulty-visitor-bars-the-honest-holder.md).

**How it showed.** One of two honest holders went, and a peer that computes wrongly took its place. Running answers stopped, and the honest holder was barred after the faulty one had left.

**Cause.** Each session had its own known answers, and dropped them with its witness.

**Fix.** The client keeps each block's last answer on which two holders agreed. That decides between holders that differ, once no other is left to ask. A recruit always takes the test, and one that contradicts
the tokens stops nothing before the test has had its 1.5 s.
At first two peers with no weights could leave a false answer behind, even for others' blocks. Now an answer counts only for its peer's own blocks, and is kept only once a verified token has followed.

**Test.** `a_holder_that_another_has_once_agreed_with_serves_on_when_a_faulty_visitor_has_left` and the three tests after it in `crates/protocol/tests/strangers/disputants.rs`.

**Cost.** [Two who collude](k1c-two-peers-collude.md) can leave a false answer behind, which holds against a single honest holder until two honest ones agree.
