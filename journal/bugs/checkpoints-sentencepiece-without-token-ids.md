# A SentencePiece GGUF file without token ids had no first token and no end

**Status:** fixed

**Found by** an independent comparison with llama.cpp.

**How it showed.** Its prompts lacked `<s>`, and its answers ran through `</s>`.

**Cause.** We had no default for `bos_token_id` and `eos_token_id`.

**Fix.** They are 1 and 2, as in llama.cpp, unless those tokens are ordinary text.

**Test.** `sentence_piece_has_the_first_and_the_end_token_of_llama_cpp_unless_the_file_names_others` in `crates/model/src/checkpoint/gguf_tokenizer.rs`.

**Cost.** Such a file gets a new identity.
