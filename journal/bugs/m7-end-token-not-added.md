# M7. `add_eos_token` was ignored, so an embedding model's GGUF file gave wrong vectors

**Status:** fixed

**How it showed.** The embedding of a text had a cosine of 0.24 with that from the same model's folder.

**Cause.** Only `add_bos_token` was read.

**Fix.** The end token follows each text if the key is true. It does not follow a chat's prompt, which the model is to go on with. A file
that asks for either token and does not name it is refused.

**Test.** `a_gguf_file_may_ask_for_an_end_token_after_each_text_but_a_chat_s` in `crates/model/tests/checkpoints/text.rs`.

**Attacked.** A folder's `add_eos_token` is ignored, but so it is by transformers 5.27 wherever there is a `tokenizer.json`.

**Cost.** Such a file has a new identity.
