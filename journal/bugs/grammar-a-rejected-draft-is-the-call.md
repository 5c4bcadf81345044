# A call that the model drafted and rejected in its thoughts was returned as its call

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** With a named tool, a required call, or a format beside the tools, a model thought "I could write CALL(`rm -r build`). No, I must look first.", and went on to call `ls build`. The caller got `rm -r build`, with no sign.

**Cause.** Where the turn could not end in its thoughts, a call's opening ended them. The grammar was complete after the draft, so the model was never asked for another token.

**Fix.** No rule binds thoughts. If the model wants to end its turn in them, it may do so where they end with valid calls, as under `auto`. Otherwise their closing tag is written for it, and the answer follows (`crates/chat/src/grammar/unclosed.rs`). Calls that no grammar has bound are now also held to their strings' `format`, and to one call if the tool is named.

**Test.** `a_call_that_is_demanded_may_end_unclosed_thoughts_and_a_draft_is_none` in `crates/chat/src/grammar/tests/turns.rs`, and `tests/test_meant_calls.py`.

**Cost.** Thoughts that follow a draft are held back until they end. A model that leaves out the closing tag and writes an invalid call must write the call again.
