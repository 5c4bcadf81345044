# A faulty heir keeps the hop of a sole holder that was only paused

**Status:** open (waits)

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** A sole holder was paused, and its heir computed wrongly. The answer waited under a false `capacity`, long after the first holder was back.

**Cause.** Contradicting the tokens is no reason for a sole holder to give way, unless it fails the known-answer test.

**Tried.** An heir or a recruit that contradicted the tokens was made to give way to the holder that they rest on. That mended this case, but an independent test then ran its mirror image, which a client cannot tell from it:
a faulty sole holder, and an honest heir. 700 wrong tokens ended normally, where the answer had ended with an error. Counting the heir as a party also left the fuzzer's seed 9100201 stuck. Both were undone, and
`no_answer_ends_normally_that_a_recruit_has_contradicted_if_nothing_shows_who_is_right` and the test after it guard against the first. Left to try: an earlier error, and a true notice.

**Test.** `an_heir_that_contradicts_the_answer_does_not_hold_it_up_for_long` in `crates/protocol/tests/strangers/successors.rs`, expected to fail.

**Known issue.** If a block's only holder pauses, and a newcomer that computes wrongly takes over, the answer fails. It may first wait under `capacity` until `--stall-timeout`.
