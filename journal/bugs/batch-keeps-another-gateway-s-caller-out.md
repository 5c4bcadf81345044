# A batch kept other gateways' callers out

**Status:** fixed

**How it showed.** Beside a `relay batch` from another gateway, a volunteer was refused 5 times of 8.

**Cause.** Only the gateway knew which sessions were spare.

**Fix.** A spec says so, and a peer ends such replicas to admit any other. See [spare-work](../spare-work.md).

**Test.** `crates/protocol/tests/strangers/spare.rs`, and `test_another_gateway_s_caller_is_served_beside_a_batch_that_fills_the_swarm` in `tests/test_batch.py`.
