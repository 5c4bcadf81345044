# Moving a seat out of the cache deleted its members' use

**Status:** fixed

**Found by** reading each place that deletes or replaces a file.

**How it showed.** A seat stays in the cache while the state folder cannot be written. When it moved, the folder of its daily counts was gone.

**Cause.** Only files were copied, and the whole seat was then deleted.

**Fix.** Folders are copied too, and only what has been copied is deleted.

**Test.** `test_a_seat_moves_out_of_the_cache_whole` in `tests/test_seats.py`.

**Cost.** None.
