# A follow-up in a calm swarm may reuse no KV cache

**Status:** open (other)

**How it showed.** In an independent test of the defaults, up to 10 of 112 follow-ups among twelve peers had no cached tokens. With two peers, none of 336 lacked them.

**Cause.** Inferred from the routes. The planner takes another peer for one hop, which computes the whole context again, and `cached_tokens` is the least of all hops.

**Tried.** No fix yet.

**Test.** `every_follow_up_in_a_calm_swarm_has_cached_tokens` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Known issue.** Where blocks have many holders, a follow-up now and then moves to another peer, and has no cached tokens.
