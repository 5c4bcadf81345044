# A client that is silent for over 30 s loses its answers' room

**Status:** open (admission)

**Found by** reading the fix for [shorter pauses](admission-an-answer-that-stands-still-loses-its-room.md).

**How it showed.** In the test, a newcomer is let in after a minute's silence, and the older answer is refused when its client is back.

**Cause.** A peer cannot tell a client that is cut off from one that has lost its power. It must free a dead client's room at some time, and does so when the lease of 30 s ends.

**Tried.** [The end of a circuit is no hang-up](admission-a-paused-client-passes-for-stopped.md). 39c96a92 also kept the room for 130 s while the client's connection lasted, and
tried that connection every 10 s. That contradicted the older fault test `a_frozen_client_loses_its_room_when_its_lease_ends_and_goes_on_after_waking`, which wants the room back within
60 s, and on real processes the room was still lost by 36 s in 5 of 7 runs. It was taken back. Any longer time only moves the limit, and keeps a full peer closed for as long after each client that freezes.

**Test.** `an_answer_goes_on_when_its_client_is_back_after_a_minute` and the next in `crates/protocol/tests/strangers/pauses.rs`, expected to fail. The two before them hold the lease from both sides.

**Known issue.** An answer whose client or gateway is paused or cut off for over 30 s can lose its room to a newer one, and then waits until that ends.
