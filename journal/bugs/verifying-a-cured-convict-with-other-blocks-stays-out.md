# A convict that came back with other blocks was never let off

**Status:** fixed

**Found by** an independent test of clients' records under faults.

**How it showed.** A faulty peer was convicted, and restarted soundly with the other half of the model. Its gateway refused every request with `no_holder`.

**Cause.** The client knew the right answers only for the old blocks.

**Fix.** It computes one of the new ones.

**Test.** `a_convict_that_comes_back_with_other_blocks_serves_those_only_if_it_is_cured` in `crates/protocol/tests/strangers/lapses.rs`.

**Cost.** One block's download.
