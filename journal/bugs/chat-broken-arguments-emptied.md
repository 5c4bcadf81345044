# Arguments in the history that were no JSON object became `{}`

**Status:** fixed

**How it showed.** A call that `max_tokens` had cut short at `{"city": "Os`, or one with a list for its arguments, was shown to the model as a call with none.

**Cause.** Templates need an object, and `{}` stood in for whatever was not one.

**Fix.** They are shown as `{"invalid_arguments": TEXT}`, which every template can write. A refusal would end an agent's conversation for good. Empty text and `null` still mean no arguments.

**Test.** `arguments_that_are_no_object_are_shown_as_text` in `crates/chat/src/chat/layout.rs`.

**Attacked.** With 19 forms of arguments: scalars, trailing text, two objects, `NaN`, a byte order mark, a lone surrogate and 300 levels. Each was shown whole. Of a key that is given twice the last counts, as in Python.

**Cost.** Such prompts change.
