# Digits in tags became a number under zod's optional string, or an encoded `$ref`

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** `"12345"` came back as `12345` under `{"anyOf": [{"not": {}}, {"type": "string"}]}`, and under `"$ref": "#/definitions/Id%3CZip%3E"`.

**Cause.** Neither was understood, so each allowed any value.

**Fix.** `{"not": {}}` allows nothing, and a reference is decoded as a URI's fragment is.

**Test.** `digits_stay_a_text_beside_a_branch_for_nothing_and_behind_an_encoded_reference` in `crates/chat/src/grammar/tests/arguments.rs`.

**Cost.** None.
