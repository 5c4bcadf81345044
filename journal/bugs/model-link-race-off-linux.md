# Off Linux, a link that was changed at the right moment still led out of a model's folder

**Status:** fixed

**How it showed.** By reading [the fix for links](model-links-and-pipes.md), and then by taking the other systems' way on Linux while a file or its folder was swapped with a link.

**Cause.** Only Linux tells where an open file is. Elsewhere the file was opened, and its path resolved afterwards.

**Fix.** On any Unix the path is resolved first, and then walked from the model's folder without following links.

**Test.** `a_file_is_where_it_is_said_to_be_though_links_change_and_the_system_does_not_tell` in `crates/model/src/checkpoint/files.rs`.

**Attacked.** Only read. No way out of the folder was found on Unix.

**Cost.** None. It has run only on Linux. Windows needed [a fix of its own](model-link-race-on-windows.md).
