# A begun JSON string lost its last space

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** After `{"city": "New `, the templates of Llama 3.1 and Qwen3.6 showed the model `"New`. Its ` York` was then forbidden under an `enum`, or doubled the space.

**Cause.** The template trimmed the message, and the grammar went on from the message as it came.

**Fix.** Within a string the prompt gets that space back, unlike in transformers. To trim the grammar's copy instead would leave a caller who joins both parts with two spaces.

**Test.** `test_a_begun_json_string_keeps_the_space_that_its_template_would_trim` in `tests/test_prompts.py`.

**Cost.** None.
