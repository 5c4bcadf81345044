# K3. A JSON answer that the validator could not judge was passed as right

**Status:** fixed

**How it showed.** `1e999` passed `{"maximum": 10}`, and so did any answer that had such a number anywhere, was nested over 128 deep, or had a schema with a malformed `description`.
Long numbers were judged after rounding, or not at all.

**Cause.** `validate.rs` took a failure to read the answer, or to build the validator, for a pass.

**Fix.** `schema/numbers.rs` replaces each number that a float cannot hold by a stand-in, and judges bounds and multiples in exact decimals. Nesting is limited only by the sandbox.
A schema is tried again without its idle keywords. Whatever still cannot be judged ends with `schema_not_followed`.

**Test.** `numbers_are_judged_exactly_however_long` and `no_answer_passes_unjudged` in `crates/gateway/src/schema/validate.rs`.

**Attacked.** By reading only: stand-ins that collide with an answer's own numbers, huge exponents, and steps whose arithmetic overflows. Nothing was found.

**Cost.** An answer to a schema that is invalid under every draft, even so, is now an error.
