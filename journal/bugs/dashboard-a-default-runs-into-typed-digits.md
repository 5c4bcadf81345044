# A default ran into the digits that were being typed

**Status:** fixed

**Found by** a test that stayed at "0 tokens" in 2 of 18 runs on busy cores.

**How it showed.** Its request asked for 160002000 tokens, and was refused.

**Cause.** The gateway's first answer put 16000 in the empty box after the box had been focused, and 2000 was typed behind it. The swarm was suspected first, and had no part in it.

**Fix.** Defaults are placeholders, so the page never writes in those boxes.

**Test.** `test_a_default_does_not_run_into_what_is_being_typed` in `tests/test_dashboard_faults.py`.

**Cost.** None.
