# K98a. Sixty peers that join together are sometimes uneven by two holders

**Status:** open (other)

**Only** in rare cases.

**Found by** other draws of a test of [placement](../placement.md), which failed with 3 of `REDRAW=1` to `40`.

**How it showed.** Sixty equal peers have room for five holders of each block. After 25 s some blocks had three, or seven. Every block was held, and no promise broke.

**Cause.** Not traced. They all choose before they have heard each other's intents.

**Tried.** No fix yet.

**Test.** `sixty_peers_that_join_together_are_even_on_every_seed` in `crates/lab/tests/simulation/placement.rs`, expected to fail.

**Known issue.** When dozens of peers join at once, some blocks can have two holders more or fewer than the average.
