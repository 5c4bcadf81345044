# Arguments in the history that were no JSON object became `{}`

**Status:** fixed

**How it showed.** A call that `max_tokens` had cut short at `{"city": "Os`, or one with a list for its arguments, was shown to the model as a call with none.

**Cause.** Templates need an object, and `{}` stood in for whatever was not one.

**Fix.** They are shown as `{"invalid_arguments": TEXT}`, which every template can write. A refusal would end an agent's conversation for good. Empty text and `null` still mean no arguments.

**Test.** `arguments_that_are_no_object_are_shown_as_text` in `crates/model/src/chat/layout.rs`.

**Cost.** Such prompts change.
