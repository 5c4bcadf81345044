# A third holder that is too small for an answer bars its fallback

**Status:** open (waits)

**Found by** an independent test of the core.

**How it showed.** One of two large holders crashed, beside a small one. The answer waited under `capacity`, and failed after 249 s. After a SIGTERM it failed as too long. Without the small holder it waited 4.7 s.

**Cause.** All of a client's sessions share one census, which counts holders whatever their size.

**Tried.** Nothing. A session under way should count only those that could cache it. A new request is meant to be refused with the small holder's limit.

**Test.** `an_answer_goes_on_with_the_one_holder_that_is_left_and_large_enough` in `crates/protocol/tests/strangers/public_stalls.rs`, expected to fail.

**Cost.** None.

**Known issue.** If a verified answer loses one of a block's two large holders, and a third is too small for it, it waits or fails where it could go on unverified.
