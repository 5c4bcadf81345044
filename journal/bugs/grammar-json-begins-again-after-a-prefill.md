# After a prefill, JSON began again

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** A cut answer that was sent back became `{"fish": "{"fish": "Atlantic cod"}`.

**Cause.** The begun text went into the prompt, and neither the grammar nor the validator saw it.

**Fix.** Both start from the JSON with which the begun text ends. If no valid answer begins so, the request is refused. After mere words, the JSON still begins
anew.

**Test.** `crates/chat/src/grammar/tests/turns.rs` and `tests/test_constraints.py`.

**Cost.** The grammar reads the begun JSON once for each choice.
