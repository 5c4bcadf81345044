# G7. Refusals held 14 MB each, outside the budget

**Status:** fixed

**How it showed.** 100 callers who sent a faulty value of 2 MB, and did not read the refusal, took a gateway to 1.5 GB.

**Cause.** An error quoted the value in full, and was charged to nobody. Nor were the dashboard's formatted texts, or the copies of a request's fields
that a response repeats.

**Fix.** An error's message and field are cut to 1 kB. The other two are charged, and a stream keeps its charge to its last event.

**Test.** `test_a_refusal_is_short_whatever_it_quotes` in `tests/test_limits.py`.

**Attacked.** By reading only: no other refusal quotes without limit, and every tap is charged first. What a stream keeps of its own answer is not
charged. That is some 100 bytes for each token that its caller has had generated, up to the context.

**Cost.** None.
