# After a loss between two turns, a follow-up may have no use of its copies

**Status:** open (waits)

**How it showed.** In [the audit](../audit.md)'s `cold`, which holds a follow-up to the 10 s of an answer under way. Answers resumed within 2 s of a loss, and some follow-ups took 13 to 23 s to their first token.
That is within the 30 s that any first token has.

**Cause.** Traced in the test's world, on four seeds, where 4 of the 43 follow-ups that came within 3 s of the loss took 15 to 18 s. The lost peer's answers under way fill the small holders first, as they should.
That evicts standbys there, and one that has computed its inputs no longer has them, so nothing of it is left. A follow-up is also admitted as new work, so the peer that has its copy may refuse it as full.
Its history must then cross a link: 1,520 rows of 16 kB take 13.3 s at 15 Mbit/s.

**Tried.** [A refused standby now keeps its rows](copies-a-refused-standby-loses-its-rows.md), and the figures above are with that. Letting a follow-up into the room for repairs was not tried, since
[that starves answers under way](admission-follow-ups-take-the-room-for-repairs.md). A warm standby could keep its inputs too, for twice the memory.

**Test.** `a_follow_up_whose_peer_was_lost_starts_within_ten_seconds` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Known issue.** If a conversation's peer is lost between two turns in a full swarm, answers under way take the room of its copies. Over thin uplinks its next turn can then need 15 to 25 s to start, or be refused as `busy`.
