# A far newcomer kept changing its first chain until it was refused

**Status:** fixed

**How it showed.** With drafts, the main job refused 49 to 120 sessions while it was opening its first 2,000, and without them up to 10. On the seed that was traced, all were in Asia, and none had had a chain.
Other newcomers spent 6.4 s on getting a chain, and 1.2 s on their prompts.

**Cause.** A newcomer left a peer for any gain at all. A fresh quote of 300 ms made each peer that it had not asked look better, since adverts are older and it chose the best of sixty. So each round of answers
replaced some hops, which took three more round trips. One client opened 46 replicas in its first 2.5 s.

**Fix.** A chain that is being opened is left only for a gain beyond the error of its price, as any other is (`protocol/src/client/planner.rs`). That took a special case out.

**Test.** `a_newcomer_leaves_a_peer_that_it_has_asked_only_for_a_long_queue` in that file. [drafts.md](../drafts.md#routes-for-drafts) has the figures.

**Cost.** A newcomer bears a queue of up to about 2 s on one hop of ten, where a shorter one might have been found.
