# A request of many short texts held the lane for large ones for half a minute

**Status:** fixed

**How it showed.** With any model that has a tokenizer, a body of 130,000 empty messages took 29 s to be refused, and one of 45,000 calls 23 s. No other large request was read meanwhile.

**Cause.** Its tokens were counted text by text and key by key, and each count is a round trip to the tokenizer's process.

**Fix.** The texts are joined, and counted in pieces of 32 KiB.

**Test.** `test_many_short_texts_are_counted_in_few_calls_of_the_tokenizer` in `tests/test_sandbox.py`.

**Attacked.** Only by reading, for a count that is now too high or a call for each text. Nothing was found.

**Cost.** The count is a little lower, so a few more requests are refused only once their prompt has been made.
