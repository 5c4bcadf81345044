# G10a. Of a chat's two limits, the higher could count

**Status:** fixed

**How it showed.** `max_tokens: 2` with `max_completion_tokens: 20` gave 20 tokens, where GATEWAY.md says that the lowest counts.

**Cause.** The chat endpoint took both fields, and kept `max_completion_tokens`. `relay reference` knew only `max_tokens`.

**Fix.** The lower counts. `relay reference` reads the same names as the gateway.

**Test.** `test_the_lower_of_a_chat_s_two_limits_counts` in `tests/test_fields.py`.

**Attacked.** Read beside each API's reader, and the stock clients' tests were run. Nothing was found.

**Cost.** None.
