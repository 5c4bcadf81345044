# A founder who started before her model's disk was mounted never read the file

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** She warned once. Volunteers then waited for the weights until she was restarted.

**Cause.** Only files on the web were asked for again.

**Fix.** A missing file is looked for again too, and then fetched from as from a web server, for as long as it stays in its place.

**Test.** `test_a_founder_reads_a_file_that_comes_after_her_start` in `tests/test_lasting_weights.py`.

**Cost.** None.
