# An overruled number had digits that the model never drew

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** SmolLM2's 2.5 became the integer `2.0`, 7 became 70, and 1918 in hundreds became 191800. `token_ids` and the log probabilities still spelt 2.5, 7 and 1918.

**Cause.** A number that only an exponent could save was amended in the text, since a session cannot take a token back.

**Fix.** A number's tokens are held back until it ends. A forbidden one is [drawn again](../drawing-again.md) from its longest valid start, in a new session on the same KV cache. The three now give 2, 72 and 1900.

**Test.** `test_a_stream_gives_no_token_that_is_taken_back` in `tests/test_meant_calls.py`, `tests/test_steered_numbers.py`, and `crates/chat/src/grammar/tests/overruled.rs`.

**Cost.** One more session for each such number. Under tools or a format, digits reach the caller one token after their last.
