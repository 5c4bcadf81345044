# W2b. After a loss, the room that was kept can be in scraps too small for a session

**Status:** open (admission)

**How it showed.** In an attack on [W2](w2-k9-reserve-refuses.md)'s fix, one session waited up to 55 s under `capacity` on 3 of 120 seeds. With sessions that each take a seventh of a holder's KV cache it
shows on 8 of 10 seeds, and the session waits until another ends: 135 s in the test's world, and 8 minutes with longer answers.

**Cause.** `for_cache` (`protocol/src/server/reserve.rs`) keeps as many positions free as the largest holder has, and takes them for one pool. But a session's blocks must fit on one peer. Five holders of 16,384
positions let in five sessions of 2,500 each. The four that are left have room for 65,536 positions, but for only 24 of the 25 sessions. With quick links that has always been so. With slow ones the
reserve for replays used to hide it, and since W2's fix that is kept only once the whole swarm is full.

**Tried.** Each holder also kept a part of the mean session's length free, up to what the reserve for replays would have been. On 10 seeds each:

| kept beside the reserve | the test's world: refused, of 350 | waits of over 10 s | longer answers: refused, of 400 | waits of over 10 s |
| --- | --- | --- | --- | --- |
| nothing, as now | 97 | 11 | 133 | 4 |
| half a session | 126 | 0 | 139 | 4 |
| a whole session | 139 | 0 | 167 | 1 |

Without that bound it mended the world with quick links too, where refusals rose from 48 to 73 of 175. It was not kept. It refuses four to eleven requests for each wait that it saves, also where no holder
is ever lost, and does not save all. The scraps cannot be joined by splitting the blocks among holders, as each block has the same. Left to try: let holders count whole sessions together, which needs their lengths in adverts.

**Test.** `the_holders_that_are_left_have_room_for_each_whole_session` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** If some blocks' holders are nearly full of long sessions and one is lost, a session can wait under `capacity` until another ends, although the others together have room for it.
