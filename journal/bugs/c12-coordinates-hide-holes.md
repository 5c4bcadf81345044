# C12. One advert's coordinates hid every hole

**Status:** fixed

**How it showed.** Blocks with no holder were called `capacity` for 60 s.

**Cause.** A hole is told only after five far round trips, and that figure was measured from whichever advert came first.

**Fix.** It counts for at most 800 ms, which leaves the notice its 5 s. As [C2](c2-a-peer-sets-its-own-deadline.md)'s limits do, that grows where the
client's nearest node is far away.

**Test.** `a_bystander_s_coordinates_do_not_hide_a_hole` in `crates/protocol/tests/strangers/holdups.rs`.

**Cost.** None.
