# `--hours` went by UTC in some time zones

**Status:** fixed

**Found by** a review of the code.

**How it showed.** Under `TZ=posix/Asia/Tokyo` or `TZ=AEST-10AEDT`, which `date` reads, a peer rested within its hours, with no warning.

**Cause.** jiff does not read those forms, and falls back on UTC in silence.

**Fix.** Where jiff cannot read the zone, the C library is asked, as `date` does. If neither can, the peer says that it goes by UTC.

**Test.** `test_its_hours_are_those_that_date_shows_however_the_zone_is_named` and the test after it, in `tests/test_week.py`.

**Cost.** None.
