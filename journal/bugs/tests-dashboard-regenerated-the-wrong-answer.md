# A dashboard test regenerated the wrong answer on a busy machine

**Status:** fixed

**How it showed.** `test_regenerating_loses_no_turn` once found one conversation where it expects two.

**Cause.** The answers of an opened conversation are formatted side by side, and each gets its buttons 60 ms after its text. The test waited for
the texts and clicked the first Regenerate button of the page. If only the last answer had one yet, that answer was regenerated, which rightly
makes no second conversation. A user loses nothing: each button stands under its own answer, and works as soon as it is shown.

**Fix.** The test looks for each button within its turn, and so waits for it. The assertions and limits are the same.

**Test.** That test, in `tests/test_dashboard.py`. With the first answer's buttons held back for a second it failed 4 times in 4, and now passes 20 in 20.

**Cost.** None.
