# Follow-ups take the room that is kept for repairs

**Status:** open (admission)

**Found by** an independent test of swarms at their defaults.

**How it showed.** Three equal holders let in 13 follow-ups, where they take 9 new prompts of that length. After one was killed, three answers waited 47 to 49 s.

**Cause.** By reading: `server/admission.rs` lets a continued session fill all but 4% of a peer, and does not count its place.

**Tried.** Nothing yet. Running follow-ups should count against the reserve, and one that does not fit should wait with its pages kept.

**Test.** `test_follow_ups_leave_room_for_the_loss_of_one_holder_of_three` in `tests/test_known_waits.py`, which is expected to fail.

**Known issue.** In a swarm that is full of conversations, follow-ups take the room that is kept for repairs. After a loss some answers then wait until others end.
