# A distant peer went on draining when its blocks had lost their other holders

**Status:** fixed

**How it showed.** In an attack on [the longer drain](placement-a-drain-too-short-for-distant-peers.md), which brought it. The other holders of a distant peer's blocks died as it began
to drain. It was their only live holder, and refused repairs for 11.2 s. A peer that is further away would have done so for longer. Nor did a hole at its target hurry it.

**Cause.** The length of a drain was fixed at its start.

**Fix.** After the usual 5 s, a drain ends as soon as one of the peer's blocks has no other holder, or its move would close a hole. The peer above serves again after 7.2 s.

**Test.** `a_distant_peer_drains_no_longer_than_any_other_once_some_block_has_lost_its_holders` in `crates/protocol/src/placement/tests.rs`.

**Attacked.** The other holders were killed at seven moments from 0 to 9.5 s into the drain, with the peer 70, 90 and 200 ms from them. Wherever it still had its blocks, it served again within 7.5 s of their death.
No greater distance was tried.

**Cost.** None.
