# A family's calls were not learnt if its files did not list the token that follows them

**Status:** fixed

**Found by** the tests of Gemma 4's markup.

**How it showed.** The model was taught `<tool_call>` tags, though its template writes calls that we can read.

**Cause.** The probe cuts a call off at the first token that ends a turn. It knew only those that the checkpoint lists, and not the usual ones that the template writes,
at which an answer ends too.

**Fix.** It gets the same list as a session does.

**Test.** `each_thinks_speaks_and_calls_twice` in `crates/chat/src/grammar/tests/newer_markup.rs`.

**Cost.** None.
