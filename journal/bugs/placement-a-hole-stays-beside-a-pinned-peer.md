# A hole stays open beside a pinned peer, although the free peers could close it

**Status:** open (waits)

**How it showed.** Found by an independent test of networks. Free peers stayed at 8..16 and 4..8 beside a pinned 8..12, and 0..4 had no holder after 120 s, in 3 of 13 swarms. 0..8 and 12..16 would do.

**Cause.** Inferred: both free peers are sole holders, and a slide hands no overlap past pinned blocks.

**Tried.** Nothing yet. A search for a whole layout, as in `two_chains.rs`, should find it, but one of its moves would leave blocks without a holder.

**Test.** `free_peers_close_a_hole_whose_spare_memory_is_beyond_a_pinned_peer` in `crates/protocol/src/placement/known_issues.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where some peers have `--blocks`, the others may leave a hole open although they have the memory to close it. Give `--blocks` to all or to none.
