# On a file system without links, two who created one file could both succeed

**Status:** fixed

**How it showed.** By reading, and then with eight threads. Of two `relay key` on a FAT disk, the later could replace the key that the earlier had just saved.

**Cause.** Where no hard link can be made, `Draft::create` looked whether the name was free, and then renamed.

**Fix.** It does both under a lock on a file in that folder.

**Test.** `without_links_too_just_one_of_many_who_create_a_file_succeeds` in `crates/disk/src/draft.rs`. It takes that way on an ordinary file system.

**Attacked.** Only read, for a taken name and for a lock that is tidied away. Nothing was found.

**Cost.** On such a disk an empty `.relay-draft-lock` stays in the folder. Other programs do not take the lock, and a file system with neither links nor locks keeps the race.
