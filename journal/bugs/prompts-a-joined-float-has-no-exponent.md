# A float that a template joins with `~` has no exponent

**Status:** open (other)

**Found by** a comparison of templates with transformers.

**How it showed.** `"a" ~ 0.00000025` gives `a0.00000025`, and in transformers `a2.5e-07`.

**Cause.** The Jinja library formats the operands of `~` itself, and not by the formatter that we give it.

**Tried.** Nothing. The value is the same.

**Test.** `test_a_float_that_is_joined_to_a_text_is_written_as_python_does` in `tests/test_prompts.py`.

**Known issue.** A chat template that joins a very small or large float to a text with `~` gets it in plain digits, where transformers writes an exponent.
