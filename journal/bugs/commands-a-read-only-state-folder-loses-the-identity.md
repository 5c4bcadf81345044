# A peer whose state folder had become read-only did not come back as itself

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** An invited member took a new identity and port without a word, and counted its totals from 0. A founder did not start, and was told to choose another `--data`, which would have made a new key.

**Cause.** The folder's lock, and a manifest that needed no change, were opened for writing.

**Fix.** A folder that has an identity is locked through a file that is open for reading, and a file that is right already may be read-only. What cannot be saved is warned of, as on a full disk.

**Test.** `test_a_founder_and_her_friend_come_back_as_themselves_from_state_that_is_read_only` in `tests/test_seats.py`.

**Cost.** None.
