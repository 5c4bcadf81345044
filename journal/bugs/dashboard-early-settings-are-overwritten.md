# Settings that were typed while the page connected were overwritten

**Status:** fixed

**Found by** a test that failed on a busy machine.

**How it showed.** A run of 300 tokens had 16,000.

**Cause.** The gateway's first answer set the defaults, whatever the boxes held.

**Fix.** Defaults go only into empty boxes, and a question that is asked that early waits for the answer.

**Test.** `test_what_is_typed_and_asked_before_the_gateway_s_first_answer_is_obeyed` in `tests/test_dashboard_faults.py`.

**Cost.** None.
