# A checkpoint's other settings for picking tokens were ignored

**Status:** fixed

**How it showed.** A model wrote the tokens that its `suppress_tokens` or `bad_words_ids` forbid, and sampled although `do_sample` was false.

**Cause.** Five numbers were read from `generation_config.json`, and none from `config.json`, where older folders have them.

**Fix.** `do_sample: false` recommends greedy picks, and `config.json` stands in for a missing `generation_config.json`, as in transformers.
Each other setting that changes its picks is refused by name unless it is off, and so are a GGUF file's Mirostat and XTC.

**Test.** `a_way_of_picking_tokens_is_obeyed_or_refused_by_its_name` in `crates/model/tests/checkpoints/folders.rs`.

**Attacked.** 31 settings were each put into either file. 25 are refused. `repetition_penalty` and `min_p` are recommendations, `num_beam_groups` needs beams, and the other three are Whisper's or OpenAI's.

**Cost.** A folder whose recommendation changes has a new identity. One with a refused setting must be copied and edited.
