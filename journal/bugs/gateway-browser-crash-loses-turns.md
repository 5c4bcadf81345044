# A crash of the browser lost the dashboard's latest turns

**Status:** fixed

**How it showed.** Found while fixing G5 and G6. After `kill -9` of Chromium, the latest turns were gone, and a deleted conversation was back.

**Cause.** A browser writes `localStorage` to its disk seconds later or more, and never says whether that worked.

**Fix.** Each save also goes to IndexedDB, in a transaction that is synced, and the page waits for that before the turn ends. A failure is shown. On
loading, the page puts back what `localStorage` has lost.

**Test.** `test_a_finished_turn_and_a_deletion_outlast_a_killed_browser` in `tests/test_dashboard.py`.

**Attacked.** The synced copy brought a replaced entry back: see `gateway-reload-doubles-a-conversation.md`.

**Cost.** Each conversation is stored twice, and each save leaves a marker of some tens of bytes.
