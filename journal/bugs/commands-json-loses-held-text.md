# `--json` lost the text that was held back at an answer's end

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** 3 of 16 answers lacked their last letter.

**Cause.** Only tokens had events with text.

**Fix.** `done` has the rest.

**Test.** `test_the_events_of_generate_have_all_of_an_answer_that_ends_within_a_letter` in `tests/test_whole_answers.py`.

**Cost.** None.
