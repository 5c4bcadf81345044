# G4. A long integer in a call's arguments became a rounded float

**Status:** fixed

**How it showed.** A model wrote `94001118992231974228490`, and `/v1/messages` and Ollama's API gave `9.400111899223197e+22`. So did the next prompt, in every API. `1e999` emptied the arguments.
Prompts also had `1e-7` where transformers has `1e-07`.

**Cause.** Arguments went through `serde_json::Value`: in requests, in prompts, in answers, and where an argument in tags has no type.

**Fix.** Arguments stay text all the way. `chat/json.rs` quotes those that come as objects before a request is parsed, writes them into answers as raw JSON, and gives
templates values that keep any number which a float would change. serde_json's `arbitrary_precision` was no option, as it breaks floats in every untagged enum of the workspace.

**Test.** `test_a_long_integer_in_a_call_is_never_rounded` in `tests/test_steered_numbers.py`, and `test_a_long_integer_in_the_history_is_never_rounded` in `tests/test_sandbox.py`;
`a_calls_numbers_reach_the_prompt_as_they_were_written` in `crates/chat/src/chat/layout.rs`.

**Attacked.** Numbers were still rounded in tools' schemas, in a template's variables, and in arguments that came to `/v1/responses` as an object: see `chat-schema-numbers-rounded.md`.

**Cost.** One more pass over each request's body.
