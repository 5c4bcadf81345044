# One line that was too long stopped a whole batch

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A line of 12 MB gave "the gateway does not answer: Broken pipe".

**Cause.** The gateway refused the body before it had read it, and closed. The reset reached a caller that was still writing.

**Fix.** The gateway lingers as nginx does: after its last answer it discards input until that ends, is silent for 1 s, or has taken 30 s.

**Test.** `test_a_line_that_is_far_too_long_fails_alone` in `tests/test_batch_faults.py`.

**Cost.** Such a connection holds its place for that long.
