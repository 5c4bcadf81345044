# A follow-up in a calm swarm could reuse no KV cache

**Status:** fixed

**Found by** an independent test of the defaults.

**How it showed.** Up to 10 of 112 follow-ups among twelve peers had no cached tokens. With two peers, none of 336 lacked them.

**Cause.** A session leaves its chain only for a gain that is larger than the error of its prices. A follow-up had no chain yet, so any passing load on a peer outweighed a short context there.

**Fix.** A follow-up's retained replicas count as its chain, if they make a whole one (`client/planner.rs`). It still leaves a peer that is clearly slower or has a long queue.

**Test.** `every_follow_up_in_a_calm_swarm_has_cached_tokens` in `crates/lab/tests/simulation/reuse.rs`: about 8,600 follow-ups on 40 seeds.

**Cost.** A follow-up may stay on a chain that is priced up to 8% and 0.2 s dearer than the best.
