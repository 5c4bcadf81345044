# A client that is silent for over 30 s loses its answers' room

**Status:** open (admission)

**Found by** reading the fix for [shorter pauses](admission-an-answer-that-stands-still-loses-its-room.md).

**How it showed.** In the test, a newcomer is let in after a minute's silence, and the older answer is refused when its client is back.

**Cause.** A peer cannot tell a client that is paused or cut off from one that has lost its power. It must free a dead client's room at some time, and does so when the lease of 30 s ends.
An independent test lost the room after 20 s on circuits. Their relay probably ends them so soon that the client seems to have hung up.

**Tried.** Nothing. Any longer time only moves the limit, and keeps a full peer closed for as long after each client that vanishes.

**Test.** `an_answer_goes_on_when_its_client_is_back_after_a_minute` in `crates/protocol/tests/strangers/pauses.rs`, expected to fail.

**Known issue.** An answer whose client or gateway is paused or cut off for over 30 s can lose its room to a newer one, and then waits until that ends. On a peer that is reached by a circuit, a shorter pause can do so too.
