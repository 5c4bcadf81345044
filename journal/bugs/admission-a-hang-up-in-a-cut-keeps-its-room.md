# After a hang-up in a cut, an empty swarm was `busy` for up to 30 s

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** A gateway was cut off for 12 s, and its caller hung up meanwhile. After the heal its peer had no session, and refused the next request.

**Cause.** A client said `Close` once, and that was lost with the connection. The peer [keeps the room](admission-an-answer-that-stands-still-loses-its-room.md) of a client that may be back.

**Fix.** A client remembers the closes of active replicas that it sent with no connection, or shortly before one broke (`client/shared/closes.rs`). For 30 s it probes those peers,
within its budget for dials. It repeats the closes when one answers, and ahead of any new replica that it asks for there.

**Test.** `a_hang_up_in_a_cut_frees_the_room_at_the_heal` in `tests/test_kept_room_in_cuts.py`, and `crates/protocol/tests/strangers/hang_ups.rs`.

**Cost.** Up to a dial a second for 30 s to a peer that has gone. Other clients get the room a second or two after the heal. A client that exits in the cut still leaves its room to the lease.
