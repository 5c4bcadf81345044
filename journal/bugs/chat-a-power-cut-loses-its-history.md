# A power cut lost what was typed in a finished chat

**Status:** fixed

**Found by** an independent test of the operator's tools, on a disk image that was shut down without a flush.

**How it showed.** The last line was missing from `chat-history`.

**Cause.** rustyline never syncs the file. Once that has 100 lines it also empties it before each write, so a crash or a full disk could lose all.

**Fix.** The history is read, added to and saved as any other file: as a draft that is synced and renamed. Chats take turns at that.

**Test.** `a_line_is_added_without_writing_into_the_old_file` in `crates/relay/src/keyboard.rs`.

**Cost.** Two syncs for each line that is typed.
