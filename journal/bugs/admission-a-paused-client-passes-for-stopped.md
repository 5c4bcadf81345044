# A paused client passed for one that had stopped, and lost its room

**Status:** fixed

**Found by** an independent test of the fix for [short pauses](admission-an-answer-that-stands-still-loses-its-room.md), and by reading that fix.

**How it showed.** On a circuit, a newcomer took an answer's room 12 s into its client's pause. On a direct connection it did so 17 s into a cut, if a token took 180 ms.

**Cause.** A peer took any connection that ended within 5 s of a row for a hang-up. A relay ends a silent client's circuits after 2 s, and all circuits at once if it crashes. TCP gives up after 8 s, for most of which a ring can have run on.

**Fix.** The driver says when a relay or a time-out has ended a connection (`Machine::on_out_of_reach`), and that is no hang-up.

**Tried.** Only on paper: a shorter time than 5 s. A ring runs on for 32 tokens without its client, so no time since the last row tells the two apart.

**Test.** `a_paused_client_keeps_its_room_though_its_relay_ends_the_circuit` and the next story in `tests/test_kept_room_in_cuts.py`.

**Cost.** A full peer refuses newcomers for 30 s after a client on a circuit has been killed, where it was 5 s.
[A longer silence](admission-a-long-silent-client-loses-its-room.md) still loses the room.
