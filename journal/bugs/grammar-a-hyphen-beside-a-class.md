# A hyphen beside `\w` or `\d` in a pattern failed every answer, or changed valid ones

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** The widespread `^[\w-\.]+@…` was taken for a strict tool, and each answer then ended with `schema_not_followed`. For a tool that is not strict, `[+-\d]` forbade most digits, so `+15` was changed.

**Cause.** JavaScript takes such a hyphen for itself. Our grammar saw a range, and the validator refused the pattern, but was built only after the answer.

**Fix.** Both read the pattern with that hyphen escaped, and with `\<` and `\>` as angles (`crates/chat/src/schema/dialects.rs`). The validator is built when the request comes, and a schema that it cannot read is refused.

**Test.** `test_a_pattern_means_what_it_does_in_javascript` and the test after it, in `tests/test_meant_calls.py`.

**Cost.** The trial of a request's schemas also builds their validators.
