# `relay lab run` deleted any folder named `peer-disks` in `--out`

**Status:** fixed

**Found by** reading each place that deletes or replaces a file.

**How it showed.** A user's file in such a folder was gone after a run.

**Cause.** The folder was taken for the run's own by its name.

**Fix.** A run marks the folder that it makes, and refuses one that has files and no mark.

**Test.** `a_run_leaves_a_folder_of_the_user_s_alone_that_has_the_name_of_its_own` in `crates/relay/tests/lab_processes.rs`.

**Cost.** None.
