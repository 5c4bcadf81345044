# A `response_format` turned indented JSON into other values

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** SmolLM2-360M's `{"sentiment": "positive"}` became `{"": "positive"}`. Seven of seven valid answers changed.

**Cause.** The grammar allowed no blank space after a bracket. A model picks the bare token `{` when it means to break the line, and the best token that was
left was a very unlikely one.

**Fix.** Bounded blank space may stand between any two of JSON's tokens, and before the answer. [The journal](../valid-spellings.md) has the rule behind this.

**Test.** `crates/chat/src/grammar/tests/spellings.rs` and `tests/test_valid_answers.py`.

**Cost.** An indented answer has more tokens. A seed gives another answer than before.
