# A client that is cut off for over 30 s loses its answers' room

**Status:** open (admission)

**Found by** reading the fix for [shorter pauses](admission-an-answer-that-stands-still-loses-its-room.md).

**How it showed.** In the test, a newcomer is let in a minute after a connection has ended, and the older answer is refused when its client is back.

**Cause.** A peer cannot tell a client that is cut off from one that has lost its power. It must free a dead client's room at some time, and does so when the lease of 30 s ends.

**Tried.** [What can be told apart](admission-a-paused-client-passes-for-stopped.md) is fixed: the end of a circuit is no hang-up, and a paused client that stays connected has 130 s.
For the rest, any longer time only moves the limit, and keeps a full peer closed for as long after each client that vanishes.

**Test.** `so_does_it_if_their_connection_has_ended_meanwhile` in `crates/protocol/tests/strangers/pauses.rs`, expected to fail.

**Known issue.** An answer whose client or gateway is cut off for over 30 s, or paused for over 130 s, can lose its room to a newer one, and then waits until that ends. On a circuit, a pause counts as a cut.
