# A gateway's child processes had no budget together

**Status:** fixed

**How it showed.** Each had a limit, but the documents gave no sum. Fourteen for templates and schemas could take 3.2 GB at once, beside budgets of under 1 GB for all else.

**Cause.** Each got its whole limit, though nearly every call needs a fraction of it.

**Fix.** Such a child has 64 MB. A call that needs more waits for one of two places, and starts again with its whole limit. That makes 1.3 GB, and docs/GATEWAY.md gives the sum for all children.
The tokenizers and the grammars keep their limits: their number is fixed, and they keep state between calls.

**Test.** `test_only_two_children_at_a_time_take_much_memory_for_a_prompt_and_the_others_wait` in `tests/test_sandbox.py`.

**Attacked.** Only by reading. The slow lane can hold just one of the two places, so the other is given up within seconds.

**Cost.** A call that needs over 64 MB is begun twice, may take its time twice, and can wait behind hostile ones.
