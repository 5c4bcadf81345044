# Ollama's `context` dropped a system message, and kept a stop string

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** With the system messages Ada, Bob and Ada in turn, the model answered as Bob. A `context` also held the stop string, which its caller never got.

**Cause.** A system message was taken for a repetition if its text was anywhere in the context.

**Fix.** Each turn's system message is written, as Ollama does it. Where the template would move it to the start, it opens the question. The stop string's tokens are dropped.

**Test.** The tests with `ollama_s_context` in their names, in `tests/test_inputs.py`.

**Cost.** A repeated system message takes positions at each turn.
