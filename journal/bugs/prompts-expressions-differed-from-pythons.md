# A template's expressions gave other text than in Python

**Status:** fixed

**Found by** an independent comparison with transformers.

**How it showed.** Qwen3-Coder's list of tools had `0.00001` for `1e-05`. `tojson` ignored `sort_keys`, `ensure_ascii` and most separators. None was iterable, a text was no sequence, and `trim` kept U+001C.

**Cause.** minijinja follows Python only roughly, and our `tojson` knew three layouts.

**Fix.** `chat/python.rs` has all of `json.dumps`' options that transformers passes on, Python's `str` for output, `string`, `trim` and `join`, and the two tests.

**Test.** `test_expressions_are_computed_as_in_python` in `tests/test_prompts.py`.

**Cost.** None. minijinja has no hook for the operator `~`, so a bare float that is joined by it is still written without an exponent. Its value is the same.
