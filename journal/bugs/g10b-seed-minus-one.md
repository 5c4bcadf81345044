# G10b. `seed: -1` gave the same answer every time

**Status:** fixed

**How it showed.** Ollama's and llama.cpp's clients ask for a random seed with -1, and got one answer over and over.

**Cause.** It was taken for the seed 2^64 - 1.

**Fix.** -1 counts as left out, in every API.

**Test.** `test_the_seed_minus_one_is_a_random_one` in `tests/test_fields.py`.

**Attacked.** Read beside each API's reader, and the stock clients' tests were run. Nothing was found.

**Cost.** Who wants that seed must write it as 18446744073709551615, which is what the answer has always said.
