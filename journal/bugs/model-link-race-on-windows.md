# On Windows, a link that is changed at the right moment leads out of a model's folder

**Status:** open (other)

**How it showed.** By reading [the fix for other systems](model-link-race-off-linux.md), and then by taking Windows' way on Linux while a file was swapped with a link. It has not been run on Windows.

**Cause.** The path is resolved and judged, and then opened, which follows a link that has taken a file's or a folder's place meanwhile.

**Tried.** Nothing, for want of a Windows build to try it on. `place_of` could ask `GetFinalPathNameByHandleW` where the open file is, as it asks `/proc` on Linux.

**Test.** `so_is_it_in_the_way_of_windows` in `crates/model/src/checkpoint/files.rs`, expected to fail.

**Known issue.** On Windows, another user who may write to a model's folder can race the check of its links, and have a founder read a file outside it.
