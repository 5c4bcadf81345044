# A prefill was not put through the chat template

**Status:** fixed

**Found by** an independent comparison with transformers.

**How it showed.** With the templates of GLM, Qwen3, Qwen3.5 and Mistral, a continued message lacked the empty thoughts or the space that stand before every answer in training.

**Cause.** We rendered a generation prompt, and added the text with separators of our own.

**Fix.** `chat/turn.rs` has the template write that message too, with a mark after its text, and cuts there. The usual layouts keep a system message that Mistral's templates would then drop. We still add the text ourselves if it ends within thoughts, or if the template refuses it or drops a part of it.

**Test.** `test_a_prefill_has_the_prompt_of_transformers` and the next test in `tests/test_prompts.py`. A test in `grammar/tests/mod.rs` had expected our own separators.

**Cost.** As in transformers, a template that trims messages now trims a prefill's last spaces.
