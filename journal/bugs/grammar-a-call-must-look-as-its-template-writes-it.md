# A call had to look exactly as its template writes one

**Status:** fixed

**Found by** an independent test of the APIs, with real templates.

**How it showed.** Under Mistral's template `{"days": 3}` became `{"days": 3000000…`, or the call was repeated. Llama 3.1's documented call, which is indented and follows `<|python_tag|>`, came back as text. So did the rest of a call that a prefill had begun.

**Cause.** Mistral's template writes an id after the arguments, so the probe learnt its own `"id": "call00001"` as markup, and `}}` was forbidden. A call with no marker had two spacings.

**Fix.** Such an id is optional and free. A bare call may be indented, tagged, and say `arguments`. A prefill that begins a call is refused.

**Test.** `crates/chat/src/grammar/tests/wrappers.rs`.

**Cost.** None.
