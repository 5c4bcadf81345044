# No weights passed through a founder whose server gave under 105 kB/s

**Status:** fixed

**How it showed.** Found by an independent review. At 80 kB/s the server sent 5.3 MB in 60 s, of which the volunteer got 0.8 MB.

**Cause.** The giver was silent until it had a whole chunk, and the asker left after 10 s. Each abandoned download also kept a thread.

**Fix.** The giver says "not yet" every 5 s, and the asker then waits up to 10 minutes, while it asks others as before. At most 64 downloads are under way.
Keeping finished chunks for the next ask was not built, since an asker comes back for other chunks first.

**Test.** `test_a_chunk_passes_through_that_takes_the_server_over_ten_seconds` in `tests/test_web_weights.py`.

**Cost.** An asker of an earlier build leaves at the first "not yet". A stranger can hold a call for no longer than it could by dripping.
