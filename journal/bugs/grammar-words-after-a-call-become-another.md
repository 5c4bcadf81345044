# A model that wanted words after its call could be led into another call

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** Only `overruled_tokens` said that the second call was not the model's own.

**Cause.** After a call, the rules allow only another or the end. The model's second choice decided between them.

**Fix.** Where a model wants words and the turn may end, it ends.

**Test.** `test_a_model_that_wants_words_after_its_call_is_not_led_into_another` in `tests/test_meant_calls.py`.

**Cost.** A model that would have put words between two calls makes only the first in that turn.
