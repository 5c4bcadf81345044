# K3. A publisher's note was refused if its name sounded like arithmetic

**Status:** fixed

**How it showed.** A `config.json` with `"rope_remark": "tuned twice"` was refused by that name, although transformers runs the model.

**Cause.** An unknown field with a word such as `rope` or `attention` in its name was taken for a setting.

**Fix.** Such a field is let in, with a warning, if its value is text and its name ends in a word such as `remark`, `note` or `comment`.

Any other is still refused by name, as nothing in the file tells it from a setting: `"attention_kind": "dual chunk"` may be either. To let in all that transformers ignores would let in
vLLM's `dual_chunk_attention_config`, and a list of what other engines read would be out of date with their next release. Both give wrong answers in silence.

**Test.** `a_note_is_let_in_whatever_its_name` and `only_text_that_calls_itself_a_note_is_let_in_under_an_arithmetic_name` in `crates/model/src/family/tests/mod.rs`.

**Attacked.** Only by reading. No setting of transformers, vLLM or llama.cpp came to mind that is text and ends in one of those words.

**Cost.** None.
