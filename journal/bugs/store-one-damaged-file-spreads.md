# One damaged bit failed five stored responses, and kept deleted text on the disk

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Five responses began with the same text. After one bit of it had flipped, all five gave `storage_failed`. After a bit had flipped in one response's own file, another response was deleted, and its text stayed.

**Cause.** The store had one copy of each file. A chunk serves any number of responses. A response whose file or list of chunks cannot be read might need any chunk, so it stops its key's sweeps.

**Fix.** [Every file has a second copy](../stored-responses.md#second-copies), which readers and sweeps fall back on. A gateway reads all files when it starts and once a day, and writes a damaged or missing copy anew. That also gives earlier releases' files theirs. At first those took a disk's last byte, so it now adds none while less than a tenth of the disk, or 256 MiB on a large one, is free.

**Test.** `whichever_file_is_damaged_and_however_no_response_is_lost_and_no_deleted_text_stays` and the tests after it in `crates/gateway/src/response_store/sharing_tests.rs`, and `test_a_release_s_responses_get_second_copies_from_which_damage_is_mended` in `tests/test_upgrades.py`, and `test_second_copies_that_are_added_later_leave_room_for_new_responses` in `tests/test_stored.py`.

**Cost.** Twice the disk and twice the syncs. A key's room is counted as before. A short response now takes the folder's lock too. On a nearly full disk old files stay single. On Windows no room is left free.
