# A huge template took a gateway's memory outside its sandbox

**Status:** fixed

**How it showed.** Found by checking SECURITY.md's rows. A swarm's template could have 64 MiB. The gateway copied it several times for each prompt, and `/tokenizer_info` kept a copy, charged to nobody, for each
caller who did not read it.

**Cause.** Only the running of a template was limited.

**Fix.** A model whose template has over 1 MiB is refused, and `/tokenizer_info` is charged like other answers.

**Test.** `test_a_huge_template_is_refused` and `test_copies_of_a_template_that_nobody_reads_are_charged` in `tests/test_sandbox.py`.

**Attacked.** Only by reading: no other endpoint gives the template out.

**Cost.** None for real templates, which have a few tens of kilobytes.
