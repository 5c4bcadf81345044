# The gate would have refused any fix that cost the main job over 5% of its pace

**Status:** fixed

**How it showed.** By reading `scripts/gating/ancestry.py`. A fix is to be kept even if it costs speed, but no record could rise, so such a fix could not have passed CI.

**Cause.** The check of the records' history knew no exception.

**Fix.** A record of pace may rise as far as an entry in `scenarios/recorded/rises.toml` says. The entry names a commit and a file in `journal/bugs`. That commit must be in this history, be newer than the record
that it replaces, and change both the code and that file, whose cost must give the new figure. So an entry cannot be used again after a later gain. Records of pauses, refusals and broken promises still may not rise.
The gate cannot tell whether the named commit is what really cost the time. That is for a reviewer.

**Test.** `test_a_record_of_pace_may_rise_as_far_as_a_named_fix_has_cost_and_only_once` and the five after it, in `tests/test_gate.py`.

**Attacked.** Independently, with forged rises in made-up repositories. Two passed, and are closed. Any figure in the entry's cost would do, so a fix that named seed 2540 allowed a pace of 2,540 ms.
The cost must now say that the pace went to that many ms. And a merge that kept one branch's records hid all that the other had gained, counts too, since only first parents were read.
`test_a_figure_that_is_no_pace_allows_no_rise` and `test_a_merge_cannot_drop_what_the_other_branch_has_gained` failed before. Whoever rewrites the history, the rules or a scenario's own limits is still caught only by a reviewer.

**Cost.** None.
