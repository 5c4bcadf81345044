# A user's file in the place of a part was deleted

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `--disk` deleted her file `embedding` in a left model's folder, where the peer had never fetched that part, and her `0123456789abcdef.left` in `--data`. A file named like a block of the running model made room in the same way.

**Cause.** [The first fix](weights-a-file-named-like-a-block-is-deleted.md) listed all parts that the model has, and still went by names. A file with no sound chunk needed no proof of a copy.

**Fix.** A file goes only if the manifest's hashes show weights in it, or if it is a claim or a torn write of ours. The manifest is kept with a sealed record, in a folder of our own. [The reasons](../deleting-weights.md).

**Test.** `test_a_user_s_files_that_are_named_like_parts_outlast_a_left_model` and the test after it, in `tests/test_week.py`.

**Cost.** A second copy of the manifest, of 32 bytes for each megabyte. A part in which no chunk at all is sound stays on the disk. A file in the place of a part that the peer needs is still taken for a damaged part, and written over.
