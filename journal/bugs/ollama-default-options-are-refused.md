# Ollama's own default options were refused

**Status:** fixed

**Found by** a review of the gateway.

**How it showed.** `repeat_penalty: 1.1` with `repeat_last_n: 64` got a 400.

**Cause.** The refusal was older than the sampler's range for that penalty.

**Fix.** The window is that range. With a presence or frequency penalty, which are 0 by default, a window is still refused.

**Test.** `test_ollama_s_default_options_are_taken` and the test before it in `tests/test_fields.py`.

**Cost.** None.
