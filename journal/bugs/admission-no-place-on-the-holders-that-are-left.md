# After a loss, a session can find no place on the holders that are left

**Status:** open (admission)

**Found by** reading [W2b](w2b-the-room-that-is-left-is-in-scraps.md)'s fix, and that for [the second chain](verifying-no-room-for-the-second-chain.md).

**How it showed.** Five holders of 4,096 positions are full of answers of 600, beside one of 2,600. Its holder crashes, and it waits until others have ended.
In an independent test, three equal holders of 8,192 had five ordinary answers of 1,000 on one of them, and admitted five verified ones. Another crashed, and two of those waited over 42 s, though all fitted what was left.

**Cause.** Each holder keeps the same share free, and judges the others' sessions by its own. None of them then has room for one that is far longer. Nor is a place kept for a verified session's second chain
on holders with under an eighth of the second largest's KV cache, or from the sessions with one chain that use them.
That count now [allows for any pairing](verifying-both-chains-on-small-holders.md), but an empty holder still takes any session that fits, and 1 of 80 runs with several small holders had a long wait.
A verified answer needs a place on both of two survivors, but the reserve counts equal ones as one pool, and nothing moves an ordinary answer out of its way.

**Tried.** No fix was built. If adverts named their longest session, each holder here would have to keep 63% free for as long as that one runs, where it keeps 20%, and any holder could claim one.
Left to try: have short sessions move, to join the room that is free.

**Test.** `an_answer_that_is_far_longer_than_the_others_finds_a_place_after_a_loss` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.
So is `test_verified_answers_find_places_beside_ordinary_ones_after_a_loss` in `tests/test_known_mixed_answers.py`.

**Known issue.** After a loss in a full swarm, an answer that is far longer than the others can wait until some have ended. So can verified answers, where one of the two holders that are left is full of ordinary ones or has under an eighth of the other's KV cache, or rarely where a block has two large holders and several small ones.
