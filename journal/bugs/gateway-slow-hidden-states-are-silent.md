# Slow hidden states were silent for as long as they took

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** 3,000 tokens on a slow peer gave no byte for 73 s. Proxies give up after 60.

**Cause.** Only JSON was kept alive, by the spaces that may stand before it.

**Fix.** After 45 s the array's header begins, and its padding comes a space at a time. Unverified blocks have only the response's header here, so an answer that gets more of them after that fails.

**Test.** `test_slow_hidden_states_are_not_silent_for_a_minute_and_are_the_same_array` in `tests/test_whole_answers.py`.

**Cost.** Such a file's header has 9,984 bytes, and not 128. Where a block loses its second holder after 45 s, the caller must ask again.
