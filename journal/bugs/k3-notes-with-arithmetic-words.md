# K3. A publisher's note is refused if its name sounds like arithmetic

**Status:** open (other)

**How it showed.** A `config.json` with `"rope_remark": "tuned twice"` is refused by that name, although transformers runs the model.

**Cause.** An unknown field with a word such as `rope` or `attention` in its name is taken for a setting.

**Tried.** The usual harmless ones are listed, now also the switches for flash attention. To let in all that transformers ignores would let in
settings for other engines too, such as vLLM's `dual_chunk_attention_config`, and that gives wrong answers in silence. Left to try: a list
of what those engines read, in the place of the words.

**Test.** `a_note_is_let_in_whatever_its_name` in `crates/model/src/family/tests.rs`, which is expected to fail.

**Cost.** None.

**Known issue.** A model can be refused for a harmless field of its `config.json` whose name has a word such as `rope` or `attention`. The error names the
field: remove it from a copy of the folder.
