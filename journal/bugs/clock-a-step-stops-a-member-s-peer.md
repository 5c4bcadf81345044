# A step of the clock stopped a member's peer

**Status:** fixed

**Found by** a review of the code.

**How it showed.** The founder was off. The date of the only holder was set 45 s forward, and its answer stopped for good.

**Cause.** Sleep was measured by the date, so a step passed for an absence, after which a peer waits for the founder or two members.

**Fix.** It is measured by `relay_clock::since_boot`. [Clippy now forbids the date elsewhere](../one-clock.md).

**Test.** `test_a_step_of_the_date_does_not_stop_a_member_s_peer` in `tests/test_wrong_dates.py`.

**Cost.** A virtual machine whose host freezes it without its kernel counting the time does not know that it was away. It learns of removals from its next handshake.
