# The audit excused waits and refusals where room was not short

**Status:** fixed

**Found by** a review of the audit's excuses.

**How it showed.** Four forged records passed: a wait and a refusal that named blocks with room while other blocks were short, a wait that outlasted its shortage by 13 s, and a refusal of a session that fitted.

**Cause.** A shortage in any block, at any of three instants, excused a whole wait. `busy` was believed unless every block had three times the room that was wanted.
Sessions that had only followed one another were added up.

**Fix.** `audit/judge/room.py` counts the sessions that were open at once against the holders of the named blocks, and excuses a wait second by second.
A refusal needs a shortage that the judge finds, and each such excuse is counted. Sessions still count at their full lengths, and a `capacity` notice is still believed unless room was ample.

**Test.** Those four forgeries of the world `calm`, in `tests/test_audit.py`.

**Cost.** None.
