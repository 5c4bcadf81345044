# A sound holder that contradicted a faulty one, now dead, is barred

**Status:** open (waits)

**How it showed.** A block's only holder computed wrongly and died. The sound holder that took over contradicted the answer, which ended as it should. Then its client refused every request with `no_holder`.

**Cause.** An answer that ends unsettled makes both holders parties to a dispute, and neither may then serve unchecked. The client's own answer would clear the sound one, but the client works that out only
for two answers that differ, and the dead holder never took the test.

**Tried.** A session with [witnesses](../receipts.md) tests its sole holders too, and keeps the last answer of one that has fallen silent. That clears the successor of a holder that was faulty when the answer began.
For a fault that began later, the client would have to compute every block of the successor, and would still let a liar win by outlasting an honest holder.

**Test.** `a_sound_holder_serves_once_the_faulty_one_that_it_contradicted_is_dead` in `crates/lab/tests/simulation/faulty_holders.rs`, expected to fail.

**Known issue.** If a block's only holder computes wrongly and dies, a client whose answer its successor has contradicted refuses requests for up to an hour. Add a holder, or restart the client.
