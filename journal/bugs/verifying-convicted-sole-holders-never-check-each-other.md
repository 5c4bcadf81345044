# A session waits for good beside two holders that have both lied and recovered

**Status:** fixed

**Found by** the fuzzer, with `--liars --where-possible`.

**How it showed.** A session had caught its sole holder and that block's other holder computing wrongly. Both recovered, and it stayed under `capacity`.
That was seed 239. Seed 630364 with `--drafts --patient` had a like history, until the fuzzer's first sessions followed the default too.

**Cause.** A sole holder is never pardoned, since nobody checks it, and the block stayed reserved for it although a second holder served.

**Fix.** Such a block is verified again, so both may take the test again.

**Test.** `sole_holders_that_have_all_lied_check_each_other` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** None.
