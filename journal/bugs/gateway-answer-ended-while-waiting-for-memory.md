# A running answer was still ended as `busy`, after waiting for others' memory

**Status:** fixed

**How it showed.** Found by attacking G9. Of seven honest chats with 20 alternatives, under a short `--stall-timeout`, one got 503 in mid-answer. At a real
model's pace the default does the same.

**Cause.** Answers take turns with the reserve, and one that waited for its turn longer than `--stall-timeout` was ended. Finished answers that were read
very slowly could also keep all the room for hours.

**Fix.** The wait has no time-out, since it always ends. If even the answer with the reserve cannot go on, finished ones that have had 120 s are broken off.

**Test.** `test_an_answer_that_waits_for_others_to_give_back_memory_is_not_ended` in `tests/test_limits.py`, and
`an_answer_that_is_read_too_slowly_makes_way_only_if_no_running_one_can_go_on` in `crates/gateway/src/growth.rs`.

**Cost.** While answers hold 384 MiB, a caller who needs over 120 s to download a whole answer may find it cut short of its `Content-Length`.
