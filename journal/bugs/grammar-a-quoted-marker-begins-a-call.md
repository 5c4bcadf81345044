# A model that quoted the marker of calls was led into a call

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** It wrote "Use `<tool_call>` tags" with the marker's own token, and the grammar made it write a call. Only `overruled_tokens` said so.

**Cause.** Each marker in the text began a call.

**Fix.** One that comes straight after an opening quote or backtick is text.

**Test.** `a_marker_that_opens_a_quotation_begins_no_call` in `crates/chat/src/grammar/tests/turns.rs`.

**Cost.** A marker with no quote still begins a call, whatever the model wants next. A weak model that means a call looks the same there, and is led to a right one.
