# A peer that runs from a model file only writes its copies

**Status:** open (other)

**Found by** an independent test of [an earlier fix](weights-a-holder-keeps-none-of-its-file.md).

**How it showed.** A running holder's file was emptied, and a new client got `no_holder` though `--data` had every part. Another holder moved on a small disk, kept its old copies, and warned that it had none of its new blocks.

**Cause.** Such a peer reads from the file and makes no room. Only a checkpoint that is fetched reads its store, or deletes from it.

**Tried.** Nothing yet.

**Test.** `test_a_holder_s_old_copies_make_room_for_its_new_ones` in `tests/test_lasting_weights.py`, which is expected to fail.

**Cost.** None.

**Known issue.** A peer that runs from `--model FILE` does not fall back on its copies in `--data` if the file is overwritten, and deletes no old copies to make room for new ones. Keep the file as it is while the peer runs, and for good if it warns.
