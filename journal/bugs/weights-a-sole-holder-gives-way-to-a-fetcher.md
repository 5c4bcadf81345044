# A sole holder that rebooted took other blocks, and its sessions waited for a whole fetch

**Status:** fixed

**How it showed.** Found by an independent test of restarts and upgrades. In 6 of 15 swarms a session resumed 35 to 39 s after its holder was back, and not 5 or 6 s.
In a test of the operator's tools, a peer spent 160 s on a fetch that was no longer needed, while the blocks on its disk had no holder.

**Cause.** A spare peer had moved to the hole, and waited for weights that nobody up had. The returning peer counted it as a holder, so both halves of the model looked alike.
Nor could the spare peer ever leave that fetch, whatever became of the blocks that it had.

**Fix.** A returning peer [chooses among what it has](weights-a-returning-peer-ignores-its-disk.md), and prefers blocks that nobody has loaded, whoever claims them.
A peer that is fetching goes back to a span on its disk if that has a hole, and a new load ends the fetch before it.

**Test.** `a_sole_holder_that_comes_back_does_not_give_way_to_a_peer_that_is_fetching_its_blocks` and `a_peer_breaks_off_a_fetch_when_the_blocks_on_its_disk_lose_their_holder` in `crates/protocol/src/placement/disk_tests.rs`.

**Cost.** An advert does not say whether a loading peer fetches. So a peer with more than one span's weights may join one that needed no help, and move again.
