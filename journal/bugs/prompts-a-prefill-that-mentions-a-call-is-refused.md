# A prefill that only mentioned `<tool_call>` was refused

**Status:** fixed

**Found by** a review of the grammars.

**How it showed.** With tools, an answer that explained such tags could not be continued: the request got a 400.

**Cause.** A call that the caller has begun cannot be continued, and any marker counted as one.

**Fix.** A marker counts only if it ends the text, or if JSON, the rest of a call's opening or a tool's name follows.

**Test.** `test_a_prefill_may_mention_a_call_s_marker_but_not_begin_a_call` in `tests/test_constraints.py`.

**Cost.** None.
