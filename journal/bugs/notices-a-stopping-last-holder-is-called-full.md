# An answer whose last holder is stopping is told that it is full

**Status:** open (notices)

**Only** in rare cases.

**Found by** [the check of the promises](../promises.md), on real processes.

**How it showed.** One of a block's two holders was killed, and the other got SIGTERM within 4 s. The answer named the block as unverified, but had no token while the stopping peer waited its 8 s.
It was told `capacity` from 8 s, beside empty KV caches, and `no_holder` from 12 s. If the SIGTERM came after 6 s, it went on until that peer had exited.
The same false `capacity`, with no `"lacks"`, came 8 s into waits in which the holder that was left had been convicted or had lied.

**Cause.** The census does not count a peer that has signed that it is leaving, and does count one that is silent. So it names the dead peer as the block's sole holder, as the client's log shows, and the live
hop's receipts confirm nothing. That the wait is then called `capacity` as an overdue repair was not traced further.

**Tried.** Nothing.

**Test.** `an_answer_whose_last_holder_is_stopping_is_not_told_that_it_is_full` in `tests/test_public.py`, which is expected to fail.

**Cost.** None.

**Known issue.** If one of a block's two holders dies and the other is told to stop within 4 s, answers pause up to 8 s sooner than they must, and are told `capacity` before `no_holder`.
A wait beside a peer that has lied can be called so too, where a holder is lacking and room is not.
