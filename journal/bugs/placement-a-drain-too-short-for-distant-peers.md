# A peer that was far from all others moved before its sessions could migrate

**Status:** fixed

**How it showed.** In the healthy world of `nor_with_round_trips_a_hundred_times_longer_as_well`, after [S12](s12-one-advert-takes-room.md)'s fix had changed its history,
a peer moved to a slightly better span 7 s after it had taken a session. That session spent 26 s on a repair.

**Cause.** A drain lasted 5 s at most, however long a round trip takes.

**Fix.** Unless the move closes a hole, a drain may last 48 times the peer's shortest round trip, as its other waits may. It still ends once the sessions have gone.

**Test.** `a_distant_peer_gives_its_sessions_longer_to_migrate_unless_its_move_closes_a_hole` in `crates/protocol/src/placement/tests.rs`.

**Attacked.** The other holders were killed as the drain began. [The longer drain went on](placement-a-long-drain-outlasted-its-reason.md), which is fixed.

**Cost.** A peer whose nearest neighbour is over 104 ms away may refuse sessions for longer before a move, while other holders of all its blocks take them.
