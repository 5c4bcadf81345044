# The Python client did not warn of blocks that became unverified after 45 s

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A holder left 50 s into an answer, and no warning came.

**Cause.** The client read only the header, which had gone out by then.

**Fix.** It reads a JSON answer's own field, and each choice's.

**Test.** `test_the_python_client_warns_of_unverified_blocks_that_only_the_body_names` in `tests/test_whole_answers.py`.

**Cost.** None.
