# A file that is named like a block goes with a left model

**Status:** fixed

**Found by** a trial of `--disk` with other files in the folder of weights.

**How it showed.** A file `block-99`, put by hand into the folder of a model of 8 blocks, was deleted with that model's parts once its swarm had left it.

**Cause.** Parts were known by their names alone, and the note of a left model did not say how many blocks it has.

**Fix.** The note lists the model's parts, and only those are deleted.

**Test.** `test_a_user_s_files_that_are_named_like_parts_outlast_a_left_model` in `tests/test_week.py`.

**Cost.** None.
