# A reload in mid-answer doubled a conversation, and the copy outlasted Delete

**Status:** fixed

**How it showed.** Found by attacking G5 and G6. After such a reload the list had the conversation twice, 2 times of 2.

**Cause.** The last save reached `localStorage`, but the browser dropped the closing page's transaction. The next page took the entry that had been
replaced for one that a crash had lost, and put it back.

**Fix.** The transaction is committed at once. And a removed entry is marked in `localStorage` until the synced copy knows of its removal.

**Test.** `test_a_save_that_did_not_reach_the_synced_copy_brings_no_older_conversation_back` in `tests/test_dashboard.py`.

**Cost.** None.
