# A wrong date deleted a left model at once

**Status:** fixed

**Found by** an independent test of the operator's tools, and a review of the code.

**How it showed.** Seconds after its swarm had changed models, a peer started once with its date a month ahead, and deleted all of the old one. So it did after a start with its date a month behind.

**Cause.** The week was counted from a file's date.

**Fix.** The model's record has an `Age`, which [only a monotonic clock advances](../one-clock.md).

**Test.** `test_no_date_ends_the_week_of_a_left_model` in `tests/test_wrong_dates.py`, and `with_room_to_spare_a_left_model_goes_after_a_week_unless_its_record_is_damaged` in `crates/relay/tests/swarm/volunteers.rs`.

**Cost.** Time for which the machine sleeps or is off does not count.
