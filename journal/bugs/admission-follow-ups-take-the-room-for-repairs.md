# Follow-ups took the room that is kept for repairs

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** Three equal holders let in 13 follow-ups, where they take 9 new prompts of that length. After one was killed, three answers waited 47 to 49 s.

**Cause.** `server/admission.rs` let a continued session fill all but 4% of a peer, and did not count its place, since its pages were there anyway. But a repair can evict a retained turn, and not a running one.

**Fix.** A follow-up must leave the KV cache and the places that a lost holder's sessions would fill, as any newcomer must. It may still use the part of the reserve that only leaves time for replays,
because sending it away would itself cost a replay. A peer that refuses it keeps its pages. Its place is not counted where many holders say that they have room (`are_ample` in `server/places.rs`).

**Tried.** Always counting its place sent long conversations away for nothing, since that count takes all other holders for full. In `agents`, on seeds 1 to 3:

| | broken promises | tokens a second | a follow-up's median first token, s |
| --- | --- | --- | --- |
| before | 2, 0, 1 | 155, 166, 167 | 1.9, 1.2, 1.2 |
| its place always counts | 5, 5, 1 | 137, 151, 158 | 2.3, 2.0, 1.5 |
| not where room is ample, as now | 2, 1, 0 | 150, 163, 165 | 1.8, 1.3, 1.2 |

Letting it into the whole reserve where room is ample gave the first row's figures. That was not taken, because follow-ups that come to all holders at once would fill them before any advert showed it.
It [has since been taken](admission-long-conversations-were-shed-for-a-reserve.md), with an allowance for that.

**Test.** `test_follow_ups_leave_room_for_the_loss_of_one_holder_of_three` in `tests/test_kept_room.py`, and
`a_conversation_s_next_turn_leaves_the_room_that_a_lost_holder_s_sessions_would_fill` in `server/admission.rs`.

**Cost.** A follow-up whose peer is full goes to another holder, which must compute its history, or is refused. So a conversation that grows can still be shed between two turns. That breaks no promise:
each turn is a new request, and keeping room for turns that may never come would refuse others for nothing.
