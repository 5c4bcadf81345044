# A model that fitted was said not to

**Status:** fixed

**How it showed.** `relay plan` refused SmolLM2-1.7B, whose context is 8,192, on three machines of 2.5 GB.

**Cause.** Each block came with 16,384 positions whatever the context. At the other end, no peer took over 65,536, so a longer prompt fitted nowhere.

**Fix.** Both bounds follow the context. `plan` takes `--cache-positions`, and names the largest cache that would fit.

**Test.** `a_short_context_leaves_room_for_blocks_and_a_long_one_gets_a_cache_that_holds_it`.
