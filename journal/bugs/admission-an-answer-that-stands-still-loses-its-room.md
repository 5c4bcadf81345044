# An answer that stood still lost its room to a newcomer

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** A gateway was paused or cut off for 12 s, or its caller stopped reading, and a newcomer was let in. Later the old answer was evicted, and waited 45 to 51 s: in 11 of 12 tries.

**Cause.** After 5 s with no inputs a replica's claim to grow lapsed (`server/claims.rs`), so the cache was booked twice once it went on. The same befell the healthy hops of any repair that took over 5 s.

**Fix.** A newcomer's forecast counts a paused answer as if it went on now (`paused_course` in `server/replica/claim.rs`). That holds for 130 s while its client renews it, which outlasts a gateway's
patience with its caller, and for 30 s of a client's silence. Repairs may still take the room. Nothing is kept for a prompt that was never answered, or for a client whose connection ended with no silence before it.

**Test.** `test_an_answer_whose_gateway_was_paused_does_not_wait_for_a_newer_one` in `tests/test_kept_room.py`, and `crates/protocol/tests/strangers/pauses.rs`.

**Cost.** A full peer refuses newcomers for 30 s after a client has vanished, where it was 5 to 13 s. A stranger keeps with renewals what it could already keep with a token every 5 s.
[A longer silence](admission-a-long-silent-client-loses-its-room.md) still loses the room.
