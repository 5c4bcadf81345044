# A verified session waited for ever while its other chain had all the large holders

**Status:** fixed

**How it showed.** The fuzzer, with `--cache-ends`: seeds 96, 128 and 200 of the first 300.

**Cause.** Holders are shared out anew when a side has none that it may use. Holders that the session had outgrown still counted for that.

**Fix.** Only holders with a cache for the room that the session asks for count.

**Test.** `a_chain_that_has_outgrown_its_holders_gets_a_large_one_from_the_other_chain` in `crates/lab/tests/simulation/cache_ends.rs`.

**Cost.** None.
