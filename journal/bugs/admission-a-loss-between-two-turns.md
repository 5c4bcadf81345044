# After a loss between two turns, a follow-up may get no use of its copies

**Status:** open (admission)

**How it showed.** In [the audit](../audit.md)'s `cold`, which holds a follow-up to the 10 s of an answer under way. Answers resumed within 2 s of a loss, and some follow-ups took 14 to 17 s to their first token.
That is within the 30 s that any first token has.

**Cause.** Three such follow-ups were traced, and each had another.

- A follow-up calls on its copy as a newcomer. A peer spares it the reserve for repairs only if most of its positions have been *computed* there (`is_continued` in `protocol/src/server/intake.rs`).
  So the holder of a cold copy refused it as full, and its whole history crossed a thin uplink to another peer.
- Peers whose timers were late had refused its standbys (`check_room_to_spare`), and the one that took a copy at last refused the follow-up in the same way.
- Its client, whose timers were late too, had asked for no standby.

**Tried.** Nothing. A cold copy's rows could count as begun. But the follow-up would then take room that is kept for the lost peer's answers under way, at the moment when they need it.

**Test.** `test_a_follow_up_whose_peer_was_lost_starts_within_ten_seconds` in `tests/test_follow_ups.py`, expected to fail. It is simulated, so nobody is short of CPU. On three of four seeds a follow-up waited 15 s or more,
and on some a follow-up was refused. It measures the wait, and does not tell the causes apart.

**Cost.** None.

**Known issue.** If a conversation's peer is lost between two turns in a full swarm, the next turn is admitted like a new request, even where it has copies. Its first token can then take 15 to 25 s, or it is refused as `busy`.
