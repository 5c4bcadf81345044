# A schema's long decimals were enforced after rounding

**Status:** fixed

**How it showed.** Under `{"const": 3.14159265358979323846}`, the answer was `3.141592653589793`, and the validator passed it. `"minimum": 1e-999` allowed 0.

**Cause.** The request's parser rounded the number, so the grammar and the validator both got another schema than the caller's. Only numbers beyond 2^53 were refused.

**Fix.** A schema with such a number keeps its own text (`chat-schema-numbers-rounded.md`). If the number is in a `const`, an `enum`, a bound or a step, the schema is treated
as those beyond 2^53 are: refused, or not enforced if it is a tool's that is not `strict`. A float written with 17 digits, as C libraries write it, still counts as that float.

**Test.** `test_a_schema_is_refused_rather_than_enforced_with_a_rounded_number` in `tests/test_sandbox.py`.

**Attacked.** With such numbers inside a constant's objects and lists, behind `$ref`, `anyOf` and `prefixItems`, under properties named `default` and `description`, with an exponent, and under an escaped keyword. All 16 were refused, and `0.1` was not.

**Cost.** Such schemas are refused.
