# With two names for one `--data`, a replaced key stayed in use

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder named her folder once by a link and once by its own path, and replaced her key in between. Her gateway ran on, and the member whom she had shut out computed its prompts.

**Cause.** The records of keys compared paths as text, so the old key passed for another swarm's, and got no successor.

**Fix.** They ask the system whether two folders are one.

**Test.** `test_a_gateway_ends_with_its_key_whatever_the_founder_s_folder_is_called` in `tests/test_shut_out.py`.

**Cost.** None.
