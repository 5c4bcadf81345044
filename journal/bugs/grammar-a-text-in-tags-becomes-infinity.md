# A text in tags came back as the number infinity

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** Under Qwen3-Coder's template, the commit `8e41907` for an optional string came back without quotes. A `strict` tool got a false `schema_not_followed`.

**Cause.** The schema decides whether such a text is JSON. Where the JSON could not be held as a value, the reader took it for JSON without asking.

**Fix.** It is then a string if the schema allows that, unless it is a list or an object and the schema allows those too.

**Test.** `a_text_stays_one_though_it_spells_json_that_cannot_be_held` in `crates/chat/src/grammar/tests/arguments.rs`.

**Cost.** None.
