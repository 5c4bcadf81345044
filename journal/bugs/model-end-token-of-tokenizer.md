# An answer ran on past an end token that only the tokenizer named

**Status:** fixed

**How it showed.** A fine-tune whose `config.json` had its base model's end token went on to invent the user's next turn.

**Cause.** A folder's end tokens came from `eos_token_id` alone.

**Fix.** The tokenizer's `eos_token` counts too, and so do the usual ends of a turn if the template writes them. Adding them to the manifest would have changed the model's
identity, and so have parted it from its stored folders, fetched weights and invitations. Each node derives them instead as it loads the tokenizer, from bytes that the manifest already covers.

**Test.** `an_end_token_counts_wherever_a_folder_names_it` in `crates/model/tests/checkpoints/text.rs`, and `tests/test_endings.py` for a gateway that fetches the model.

**Left.** As in transformers, `special_tokens_map.json` is not read beside an `added_tokens_decoder`.
