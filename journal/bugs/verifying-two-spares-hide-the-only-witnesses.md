# An answer waited for minutes under `capacity`, beside idle holders

**Status:** fixed

**Found by** the gate, in `friends-defaults` on seed 5.

**How it showed.** A witness's peer moved away. The answer then had no token for 218 s, and 24 newcomers were refused for its sake.

**Cause.** The session had replicas of 29..53 and 47..55 on the only other holders of those blocks. A replica serves all of its blocks or none, so the two made no chain.
A new witness could have served a part, but `narrow_to_witnesses` offered none on a peer that had a replica of just the blocks on offer.

**Fix.** If there is no chain otherwise, `witnesses/search.rs` offers those too.

**Test.** `two_spares_that_overlap_do_not_hide_the_only_witnesses`, in that file.

**Cost.** A second search, only where the first has found nothing.
