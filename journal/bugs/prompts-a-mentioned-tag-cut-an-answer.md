# An earlier answer that mentioned `</think>` lost all text before it

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** With the templates of Qwen3, GLM and DeepSeek, "Use port 4711, and split at </think> there." was shown as " there.". transformers does the same.

**Cause.** Those templates take all text before that tag for thoughts. Our marks stand at a text's end, so we saw no loss.

**Fix.** Such a tag is hidden from the template, unless it closes thoughts that open the text, or stands unopened on a line of its own before a blank one.

**Test.** `test_an_answer_that_mentions_the_end_of_thoughts_is_shown_whole` in `tests/test_prompts.py`.

**Cost.** Such conversations have another prompt than in transformers.
