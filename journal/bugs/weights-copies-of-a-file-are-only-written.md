# A peer that ran from a model file only wrote its copies

**Status:** fixed

**Found by** an independent test of [an earlier fix](weights-a-holder-keeps-none-of-its-file.md).

**How it showed.** A running holder's file was emptied, and a new client got `no_holder` though `--data` had every part. Another holder moved on a small disk, kept its old copies, and warned that it had none of its new blocks.

**Cause.** Such a peer read from the file and made no room. Only a checkpoint that is fetched read its store, or deleted from it.

**Fix.** A chunk that the file no longer has is read from the copies. On a full disk old copies are deleted one at a time, each only after the file, still under its name, has been read and has all of it.
A proof for another node comes from a copy only under that copy's lock, as from any store.

**Test.** `test_a_holder_s_old_copies_make_room_for_its_new_ones` and `test_a_running_holder_gives_its_copies_once_its_file_is_overwritten` in `tests/test_lasting_weights.py`.

**Cost.** Old copies may be deleted for a span that then does not fit after all.
