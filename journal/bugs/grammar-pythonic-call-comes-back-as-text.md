# A call in Python's syntax came back as text

**Status:** fixed

**Found by.** A review of the journal.

**How it showed.** A model that was trained on `[f(a=1)]` is asked for our format. If it fell back on its own, no call was returned.

**Cause.** Such a call has no marker.

**Fix.** The probe notes whether a template writes calls so. An answer that begins with a tool's name and a parenthesis is then held back. It is returned as
calls if all of it is such calls, and they follow their schemas.

**Test.** `crates/chat/src/grammar/tests/turns.rs`. No trained model of such a family was run.

**Cost.** Such an answer is not streamed. No grammar binds it, so a call that breaks its schema is still text.
