# The dashboard's chat did not say why it waited, and had smaller faults

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** A question that met a hole was silent for 27 s. The links gave 401 on an unlocked page, a cut answer said "Failed to fetch" in grey, a moved peer's hop was drawn on another's bar, the old route outlasted its chat, and `Peer-1` did not find `peer-1`. On a phone, Copy covered code and Kill was off the screen. A question that was sent while the page connected joined a conversation that was not on the screen. A chart overlapped its figures, and an idle gateway had "no tokens yet".

**Cause.** A stream has no status before it has a chain, so it cannot tell of a hole. A link cannot send a key. The rest were oversights.

**Fix.** The chat names the hole from the page's own picture of the swarm, and the page fetches its links with the key.

**Test.** `tests/test_dashboard_faults.py`, from `test_a_question_that_waits_for_a_holder_says_so` on.

**Cost.** None.
