# A sound request was refused as bad when one of the gateway's children was killed

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** The child of a template, the tokenizer or a schema was killed during a call, as by the OOM killer. "Hi" got `bad_input`, a longer chat `context_length_exceeded`, and a grammar "simplify it". 45 rounds of kills gave 11 such refusals in 1,369 requests.

**Cause.** Every broken exchange with a child counted as the request's cost, although a child that is over its limits ends itself.

**Fix.** A child that SIGKILL or SIGTERM has ended counts as one that could not start. A template or a schema is tried once more, and then gets a 503, as the tokenizer does. A grammar's step is tried 16 more times.

**Test.** `test_a_request_is_not_blamed_for_a_child_that_somebody_killed` in `tests/test_sandbox.py`.

**Cost.** A request for which the OOM killer ends a child is run twice.
