# A start on a wrong date erased a day of members' use

**Status:** fixed

**Found by** an independent test of the operator's tools, and a review of the code.

**How it showed.** A peer stopped cleanly with 2,008 computed. It started with its date a day behind, which was then set right, and computed 40. The day's file then said 40.

**Cause.** Only the 92 days up to the date of the start were read. Any other day began at 0, and its file was replaced. A file that could not be read was replaced too.

**Fix.** The latest files are read, whatever the date. A day that begins later has its file added to it before it is first saved, and is not saved while that cannot be read. Days leave memory by their number, and only once they are saved.

**Test.** `test_a_start_on_a_wrong_date_loses_nothing_of_what_members_have_used` in `tests/test_wrong_dates.py`, and `no_leap_of_the_date_and_no_failure_of_the_disk_loses_a_count_or_doubles_it` in `crates/net/src/members/meter.rs`.

**Cost.** Up to 184 days are in memory, where there were 92.
