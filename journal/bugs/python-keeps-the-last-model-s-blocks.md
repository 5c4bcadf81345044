# The Python client counted blocks by the model that it first saw

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** A gateway came back with a deeper model. A `Client` from before gave an inner block for `blocks=-1`, and steered another than it was asked to.

**Cause.** `Client.model` was cached.

**Fix.** It is asked for at each use.

**Test.** `test_the_python_client_counts_blocks_by_the_model_that_answers` in `tests/test_whole_answers.py`.

**Cost.** One more short request for hidden states, and one for interventions.
