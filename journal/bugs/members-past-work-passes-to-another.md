# A folder's past work was credited to the next member who used it

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A peer served with Ada's invitation, and later with Ben's. `relay status --users` showed all her work as his.

**Cause.** The daily counts were kept by swarm and identity, and are credited to whoever answers with them.

**Fix.** They are kept by member too.

**Test.** `test_a_folder_that_passes_to_another_member_does_not_take_past_work_along` in `tests/test_counts.py`.

**Cost.** Her work on that machine is missing until it runs with her invitation again.
