# Typed text was lost when its tab was closed

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** A question that had not been sent, or an edit that had failed, was gone at the next visit.

**Cause.** It was only in `sessionStorage`, and only from `pagehide` on.

**Fix.** Each page keeps it in `localStorage` at every change, and holds a lock. A new page takes over the entries whose locks are free. If there is no room, the browser asks before it leaves the page.

**Test.** `test_typed_text_and_unsaved_edits_pass_from_a_closed_tab_to_the_next_and_not_from_an_open_one` and `test_typed_text_outlasts_the_browser` in `tests/test_dashboard_faults.py`.

**Cost.** Over plain HTTP beyond localhost there are no locks, so a new tab gets a copy of the open ones' text too. A crash of the whole browser can lose the last seconds.
