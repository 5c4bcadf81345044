# In tags, null came back as the string "None"

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** Under a template that writes null as `None`, as Qwen3-Coder's does, `{"folder": null}` became `{"folder": "None"}`.

**Cause.** Grammar and reader knew only JSON's words.

**Fix.** The probe learns how the template writes null, true and false. Both spellings are allowed and read.

**Test.** `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** Under such a template, a parameter that may be null cannot be the string "None". The template cannot tell them apart either.
