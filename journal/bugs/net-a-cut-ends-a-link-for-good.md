# With no relay left, a long cut ends a link for good

**Status:** open (other)

**Found by** the trials of [detours](../detours.md).

**How it showed.** Two friends behind routers had gone on without their founder. After a cut of over 8 s, neither reached the other again.

**Cause.** The cut times their link out, and a hole is punched only over a circuit, which needs a relay.

**Tried.** Nothing yet. Both sides could dial each other's last address again at agreed times.

**Test.** `a_link_outlasts_a_cut_with_no_relay_left` in `tests/test_routers.py`, which is expected to fail.

**Cost.** None.

**Known issue.** If no member can be dialed, a cut of over 8 s parts two friends behind routers until such a member is back.
