# A stop string never matched a control token, and an echo dropped them

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** `stop: ["</think>"]` did nothing where that is a special token. The echo of a ChatML prompt lacked its markers, so a caller who cut the prompt off lost the start of the answer.

**Cause.** A control token has no text, and both saw only text.

**Fix.** The stop filter holds such tokens beside the letters. A stop string has all of one or reaches across it, so `end` does not match within `<|im_end|>`. An echo is the text as it came, or the spelling of its ids, and the offsets follow it.

**Test.** The first two tests of `tests/test_spellings.py`, and those in `crates/gateway/src/generation/stop.rs`.

**Cost.** None.
