# A power cut or a full disk emptied the files of remembered peers

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Two friends whose founder had gone both lost power within 30 s of meeting, and never found each other again.

**Cause.** The files were truncated in place and never synced. One failed write also ended all remembering for that run.

**Fix.** They are replaced whole and synced, only if they change, and a failed save is tried again. A running node does that on another thread.

**Test.** `a_save_that_failed_is_tried_again_and_none_writes_into_an_old_file`.

**Cost.** One sync for each peer that is new or has moved.
