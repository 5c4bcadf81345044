# A paused gateway hung the responses of another that shared its folder

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** One gateway was paused while it stored. A deletion at the other never returned, and every key's new responses waited behind it.

**Cause.** A sweep waited for the folder's lock without limit, and kept its own gateway's writers out meanwhile.

**Fix.** A sweep gives up after 3 s, and leaves the chunks to a later one. A writer whom a paused sweep keeps out gets an error after 20 s.

**Test.** `test_a_gateway_that_is_paused_while_it_stores_holds_up_no_other` in `tests/test_shared_responses.py`.

**Cost.** During such a pause, a deleted response's chunks stay on the disk.
