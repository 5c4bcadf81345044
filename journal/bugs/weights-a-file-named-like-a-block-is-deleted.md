# A file that is named like a block goes with a left model

**Status:** open (other)

**Found by** a trial of `--disk` with other files in the folder of weights.

**How it showed.** A file `block-99`, put by hand into the folder of a model of 8 blocks, was deleted with that model's parts once its swarm had left it.

**Cause.** Parts are known by their names alone, and the note of a left model does not say how many blocks it has.

**Tried.** Nothing. The note should list the parts that were stored, with their sizes.

**Test.** `a_user_s_file_that_is_named_like_a_block_outlasts_a_left_model` in `tests/test_week.py`, which is expected to fail.

**Cost.** None.

**Known issue.** A file of your own that is named like `block-99`, inside a model's folder of weights, is deleted with that model once its swarm has left it.
