# On Windows, a link that was changed at the right moment led out of a model's folder

**Status:** fixed

**How it showed.** By reading [the fix for other systems](model-link-race-off-linux.md), and then by taking Windows' way on Linux while a file was swapped with a link.

**Cause.** The path was resolved and judged, and then opened, which follows a link that has taken a file's or a folder's place meanwhile.

**Fix.** As on Linux, the file is opened first, and the system is asked where the open file is: here by `GetFinalPathNameByHandleW`. If it does not tell, the file is refused.

**Test.** `so_is_it_in_the_way_of_windows` in `crates/model/src/checkpoint/files.rs` takes those two steps on Linux. The Windows call was tried by hand under Wine 8.0, with that one file built by MinGW:
a folder's own files and a hard link are read, and a link that leaves it is refused.

**Attacked.** Only by its author. The race cannot be judged under Wine, which opens a path and then resolves it again to name the handle, as `strace` shows. There 229 of 8,000 raced reads still left the folder,
where 3,210 had. Windows names a handle by the file itself, but this has never run on Windows.

**Cost.** One call of `unsafe` code.
