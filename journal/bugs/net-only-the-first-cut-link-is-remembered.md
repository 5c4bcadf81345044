# Of links that were bridged together, only the first was remembered as cut

**Status:** fixed

**Found by** the trials of [bridges](../bridges.md).

**How it showed.** A verified session whose peers could not reach each other waited over 10 s, in a redraw of the parted world 79.

**Cause.** It takes two cut links for a session to know that it lies across a cut. With one remembered, it started both chains anew for one late answer.

**Fix.** `bridge_silent_links` gives the links that it has bridged, and all are remembered.

**Test.** `links_that_are_bridged_together_are_all_remembered_as_cut` in `crates/protocol/src/client/pipeline/bridges.rs`.

**Cost.** None.
