# Tokens wait for a cold witness, where they would go on with none

**Status:** open (waits)

**Found by** an independent test of clients' records under faults, on real processes.

**How it showed.** Four answers of 2,000 positions run on two holders of each block. One crashes and serves again within 2 s, and the answers wait 9, 15, 21 and 27 s. If it stays down they wait 4 s.
Likewise, when two of four holders crash together they wait 12 to 35 s, and when two of three do, 4 s. Two of three have also cost 17 s, where [the hop had to replay](verifying-a-lost-witness-makes-a-sound-hop-replay.md).

**Cause.** A block goes unverified only once it has had no second holder for 4 s (`find_survivors` in `protocol/src/client/verify/census.rs`). A holder with no KV cache counts, so no token passes until it has replayed the session, and it replays one after another.

**Tried.** Nothing was built. A witness that cannot confirm a token within 6 s could count as away, and catch up in the background. By an estimate, that would deliver 75 to 700 tokens of each such answer unverified that are verified today,
and whoever can slow a witness could bring it about.

**Test.** `test_answers_resume_in_time_when_two_of_four_holders_crash` and `test_answers_resume_in_time_when_one_of_two_holders_is_back_or_replaced_at_once` in `tests/test_known_waits.py`, expected to fail.

**Known issue.** If one of two holders restarts at once, or two of four crash, long verified answers can wait 10 to 35 s for a new witness.
