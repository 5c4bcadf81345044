# A member's peer that had slept passed for a holder, and computed nothing

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The founder was off, and one of two members' machines slept for 33 s. Its peer then waited for a third member, but said `serving` and took sessions. As the only holder it got a request `busy` after 28 s, while `/health` was 200.
Beside other holders, an answer that was repaired onto it paused for 11 to 13 s.

**Cause.** The node only stopped polling its compute. At a start that leaves a peer loading, but after a sleep its state machine was told nothing.

**Fix.** Once all have been asked in vain, the machine is told. It ends its replicas and loads its span again, which is answered when the peer may compute.
It is not told during the 2 s of asking, since a peer that has merely been alone asks too, just as its first session comes.

**Test.** `a_peer_that_waits_for_word_of_removals_is_no_holder_meanwhile` in `crates/net/src/members/tests.rs`.

**Cost.** Sessions on such a peer lose their KV caches there, even if a third member comes soon after.
