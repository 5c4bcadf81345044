# The copies of a prompt were charged to no budget

**Status:** fixed

**How it showed.** Found by reading, after G8. A text of 128,000 tokens with `n: 16` held 17 MB, and was charged only for its body.

**Cause.** Each session keeps its prompt's ids twice, and the order once more.

**Fix.** They are charged before the sessions start.

**Test.** `test_a_full_budget_refuses_new_activations_and_ends_no_running_answer` in `tests/test_limits.py`.

**Cost.** None.
