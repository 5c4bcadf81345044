# Answers that waited for a second holder kept the spare peers from becoming it

**Status:** fixed

**Found by** an independent test of the core, on real processes.

**How it showed.** Three peers held each half of a model, and two of one half were lost. An idle swarm mended that in 7 s. Under six `--verify` answers no peer moved, and all waited until their time-out.
So did answers at the defaults, and in a private swarm, for which the sole holder had no room.

**Cause.** A peer makes no optional move [while a session is stalled on it](k10b-peers-move-during-a-cut.md), and could not tell that the session was stalled for want of that move.

**Fix.** A session that is refused on blocks with one holder in reach tells its peers so, by `AwaitsHolder`. Their placement then leaves its replicas out.
Letting any move to a sole holder's blocks go ahead was rejected: a session that is replaying there also stands still, and would lose a second hop and its replay's source.

**Test.** `tests/test_moves.py`.

**Cost.** One more kind of message. The waiting sessions on the peer that moves replay that hop.
