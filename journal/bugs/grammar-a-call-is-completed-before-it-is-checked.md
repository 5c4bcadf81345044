# A call was handed over as completed before it was checked

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** Of two calls, the first broke a Lark grammar that is only checked. A stream gave it as `output_item.done`, on which an agent runs it, and failed only at its end. If the limit cut the second call, the first was never checked.

**Cause.** All calls were checked together, at the choice's end, and not under `length`.

**Fix.** Each call is checked before the piece that makes its arguments whole JSON is given out, since some agents run a call as soon as it parses.

**Test.** `test_a_stream_finishes_no_call_that_breaks_its_grammar` and the test after it, in `tests/test_meant_calls.py`.

**Cost.** One run of the validator for each call, where there was one for each choice.
