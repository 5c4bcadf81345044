# A byte order mark changed a prompt, and a space spoilt a key

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `relay generate < prompt.txt` gave another digest. `RELAY_API_KEY="k1, k2"` refused k2, and a swarm's key from Notepad was "damaged".

**Cause.** Each took its text byte for byte.

**Fix.** The mark and the spaces are dropped.

**Test.** `tests/test_saved_text.py`.

**Cost.** None.
