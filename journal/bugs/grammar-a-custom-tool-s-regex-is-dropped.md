# A custom tool's regex was dropped in silence

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** Under `SELECT\b[a-z ]{1,9}`, the input `DROP TABLE users` came back as completed. So it did with `(?m)`, an inner `$` or a look-ahead, with a malformed regex or Lark grammar, and with an unknown `syntax`.

**Cause.** The regex became the `pattern` of a tool that is not strict, where a pattern that no grammar can say is skipped. Only Lark grammars were checked afterwards, and only those that could be read.

**Fix.** Each input is checked against its regex too, in the sandbox. A grammar that cannot be read is refused when the request comes.

**Test.** `test_a_regex_that_sampling_cannot_follow_is_checked` and the test after it, in `tests/test_meant_calls.py`.

**Cost.** A request with such grammars takes one more run in the sandbox. One with an unreadable grammar, which was served with no check, now gets a 400.
