# A stranger who joins a sole holder and refuses everything closes a public swarm

**Status:** open (strangers)

**Found by** the design of [verifying by default](../verify-by-default.md).

**How it showed.** A swarm with one holder answers, unverified. Once a second joins that says it is full, every request at the default is refused.

**Cause.** A holder that refuses still counts as a witness.

**Tried.** No fix is possible without a fallback on refusal, since a client cannot tell this stranger from an honest holder that is full. That is ruled out: a liar could then fill the honest holder, and be left unchecked.

**Test.** `a_stranger_that_joins_a_sole_holder_and_refuses_everything_closes_nothing` in `crates/protocol/tests/strangers/public_stalls.rs`, expected to fail.

**Cost.** None.

**Known issue.** A block's only second holder can get all verified requests refused, by refusing them itself. `--no-verify` gets past it.
