# With SentencePiece, an echo and `/detokenize` added a space

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** `A B` came back as ` A B`.

**Cause.** The tokenizer puts a space before each text, and we joined the tokens' bytes without its decoder.

**Fix.** A text is echoed as it came. `Model::spell_text` takes that space off, as transformers does. The Python client had the same space in an ending after ids, which it now tokenizes behind a line break.

**Test.** `test_the_space_that_sentencepiece_adds_is_neither_echoed_nor_spelt` in `tests/test_spellings.py`.

**Cost.** Tokens from the middle of a text lose their first space in `/detokenize`, as in vLLM.
