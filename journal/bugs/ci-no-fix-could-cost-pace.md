# The gate would have refused any fix that cost the main job over 5% of its pace

**Status:** fixed

**How it showed.** By reading `scripts/gating/ancestry.py`. A fix is to be kept even if it costs speed, but no record could rise, so such a fix could not have passed CI.

**Cause.** The check of the records' history knew no exception.

**Fix.** A record of pace may rise as far as an entry in `scenarios/recorded/rises.toml` says. The entry names a commit and a file in `journal/bugs`. That commit must be in this history, be newer than the record
that it replaces, and change both the code and that file, whose cost must give the new figure. So an entry cannot be used again after a later gain. Records of pauses, refusals and broken promises still may not rise.
The gate cannot tell whether the named commit is what really cost the time. That is for a reviewer.

**Test.** `test_a_record_of_pace_may_rise_as_far_as_a_named_fix_has_cost_and_only_once` and the three after it, in `tests/test_gate.py`.

**Attacked.** Not yet.

**Cost.** None.
