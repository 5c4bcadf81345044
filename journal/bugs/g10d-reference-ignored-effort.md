# G10d. `relay reference` ignored `reasoning_effort`

**Status:** fixed

**How it showed.** With a template that writes the effort, as gpt-oss's does, its digest differed from an honest swarm's.

**Cause.** Only the gateway passed the field on to the template.

**Fix.** `relay reference` does too. It also obeys `add_special_tokens`.

**Test.** `test_an_effort_reaches_the_template_in_every_api_and_in_the_reference` in `tests/test_fields.py`.

**Attacked.** Read beside each API's reader, and the stock clients' tests were run. Nothing was found.

**Cost.** None.
