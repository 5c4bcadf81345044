# A `date` could be one that no calendar has

**Status:** fixed

**Found by.** A review of the docs.

**How it showed.** The 29th of February was allowed in every year.

**Cause.** llguidance's pattern knows no leap years, and the validator checks no formats.

**Fix.** Our own pattern has the Gregorian rule.

**Test.** `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** None.

**No bug.** The same review named the pictures that are left out of a history. No model that we run can see them. The model is told of each, the caller gets
`Ignored-Fields`, and a picture that is to be answered is refused. To refuse the others would end an agent's whole conversation.
