# G10g. `add_special_tokens: false` left the start token in

**Status:** fixed

**How it showed.** Hidden states, and the Python client's scores, had one position too many.

**Cause.** `/v1/hidden_states`, Ollama's raw prompts and `/tokenize` with `content` did not read the field. The Python client tokenized first, without
the caller's options.

**Fix.** All of them obey it. The client gives `/tokenize` every option that says how a prompt becomes tokens.

**Test.** `test_the_start_token_is_left_out_wherever_that_is_asked` in `tests/test_fields.py`.

**Attacked.** Read beside each API's reader, and the stock clients' tests were run. Nothing was found.

**Cost.** None.
