# A long session whose repair passed one peer twice replayed for ever

**Status:** fixed

**How it showed.** The fuzzer, with `--cache-ends`: seed 14 had 868 routes in one wait, and seed 402 was refused for ever by an idle peer.

**Cause.** A peer has memory for two rows for each position of its cache. Each hop keeps its outputs, and a replay its inputs too, so two hops of a session that
nearly fills the cache do not fit. Every new plan built on the hops that were left.

**Fix.** When such a peer says that it is full, the pipeline closes all its replicas, and plans a new chain.

**Test.** `a_long_session_whose_repair_passes_one_peer_twice_goes_on` in `crates/lab/tests/simulation/cache_ends.rs`.

**Cost.** That repair replays through the whole chain. The planner still knows nothing of this memory, so it is refused once first.
