# A request whose schema had another order kept its old answer

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The batch exited with 0, though the request now gets another answer.

**Cause.** A request's id was a hash of its body with every object sorted and long numbers rounded.

**Fix.** Only the body's own fields and each message's are sorted, and long numbers count as they were written. An earlier release's id is still taken, since it cannot be improved on.

**Test.** `test_an_answer_stands_only_while_the_model_would_be_shown_the_same` and the next in `tests/test_batch_faults.py`.

**Cost.** Another order of inner keys counts as a change even where the model would not see it.
