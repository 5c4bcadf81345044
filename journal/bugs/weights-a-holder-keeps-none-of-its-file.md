# A holder with `--model FILE` kept no weights in its `--data`

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder held blocks 0..8, saw that every block had a holder, deleted her file as the manual allows, and restarted. Those blocks were gone.

**Cause.** A checkpoint in the user's own files had no store, though `--data` promises to keep the weights.

**Fix.** With `--data`, a peer copies and syncs its blocks before it serves them. If they do not fit, it deletes the new copies, warns that the file must stay, and serves as before.

**Test.** `test_a_holder_comes_back_with_its_blocks_after_the_model_s_file_is_deleted` in `tests/test_lasting_weights.py`.

**Cost.** Disk for the blocks that it holds, one writing of them, and one more reading at each load.
