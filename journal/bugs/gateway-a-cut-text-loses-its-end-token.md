# `/api/embed` cut a long text's end token off

**Status:** fixed

**Found by** trying other projects' bug reports.

**How it showed.** Embedding models end each text with a token, and pool there. For a text over the context, a tiny model's vector had a cosine of 0.06 with the right one.

**Cause.** The text was cut after the tokenizer had added its tokens.

**Fix.** The cut is made before the closing tokens, as the `tokenizers` library makes it.

**Test.** `test_a_text_that_is_cut_to_fit_has_the_tokens_that_its_tokenizer_would_keep` in `tests/test_full_contexts.py`.

**Cost.** None.
