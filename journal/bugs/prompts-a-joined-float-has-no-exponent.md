# A float that a template joined with `~` had no exponent

**Status:** fixed

**Found by** a comparison of templates with transformers.

**How it showed.** `text ~ 0.00000025` gave `0.00000025` after the text, and in transformers `2.5e-07`.

**Cause.** The Jinja library formats the operands of `~` itself, and not by the formatter that we give it.

**Fix.** In the compiled template, that instruction is replaced by a call of our own function. To put a filter into the source instead would have bound too tightly in `a * b ~ c`. Two literals are still joined by the library as it compiles, which no caller's value can reach.

**Test.** `test_a_float_that_is_joined_to_a_text_is_written_as_python_does` in `tests/test_prompts.py`.

**Cost.** It uses the library's unstable interface, so that is held to one minor version.
