# P9l. A verified session is told for a moment that well-held blocks lack a holder

**Status:** fixed

**How it showed.** In the audit's `drawn:803`, at 7f485e4. Two verified sessions truly lacked a second holder of block 11. As a cut healed they were told that blocks 0 and 1 lacked one, although both
holders of those had been up for 27 s. A tenth of a second later block 11 was named again.

**Cause.** `Notices::observe_lack` (`protocol/src/client/session/notices.rs`) tells a lack once it has lasted 4 s, but kept that clock when the blocks changed. So other blocks were named at once, on one
moment's suspicion of their holder. That suspicion probably came from the peer that had been cut off, which was not traced.

**Fix.** A lack that is being told moves to blocks which it does not overlap only once those have been wanted for a second.

**Test.** `a_lack_moves_to_other_blocks_only_once_they_have_lacked_a_holder_for_a_while`, in the same file.

**Attacked.** Independently, by reading, and on 1,000 fresh seeds of the fuzzer with `--liars`, of which none failed before or after. By reading, blocks that overlap the told ones are still named at once,
and a lack that ends just as another begins is told for a second more. The audit was not run again.

**Cost.** Where a lack truly moves, the new blocks are named a second later.
