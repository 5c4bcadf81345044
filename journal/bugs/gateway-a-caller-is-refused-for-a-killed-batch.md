# A caller was refused for a batch that had just been killed

**Status:** fixed

**Found by** the audit, in `batches:1531`.

**How it showed.** One caller was refused 60 ms after a batch that filled the swarm had been killed.

**Cause.** By reading: a refused session asks again only while spare work has room (`claim_room` in `gateway/src/turns/line.rs`). The batch's sessions had left the line before the peers' refusals came.

**Fix.** It also asks again if spare work has ended in the last 6 s, which is as old as a refusal can be when it is told.

**Test.** `a_session_that_was_refused_for_a_batch_that_has_just_gone_asks_again` in that file. The race was not reproduced with processes.

**Cost.** In those 6 s, a request to a swarm that others have filled is refused after up to 28 s, and not at once.
