# The Python client sent one model's token ids to another

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** With `model=` naming a gateway's second swarm, ` Paris` became `u0sqq|`.

**Cause.** It tokenized, and looked sizes up, at the first swarm.

**Fix.** Every request of a call names its model.

**Test.** `test_the_python_client_uses_the_tokenizer_and_the_sizes_of_the_model_that_is_named` in `tests/test_whole_answers.py`.

**Cost.** None.
