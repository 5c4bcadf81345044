# A member's peer that had slept did not count the members that it was linked to

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The founder was off, and three members behind routers went on by their links. One machine slept for 33 s. Its peer had connections to both others, and never served again.

**Cause.** An answer counted only in a handshake, and a greeting dials only plain addresses.

**Fix.** Each round of asking also goes over the open connections, in a new frame. The question bears the count of absences, so an answer that lay in a buffer during the sleep does not count.

**Test.** `a_peer_that_wakes_asks_the_members_that_it_cannot_dial_over_their_connections` in `crates/net/src/members/tests.rs`.

**Cost.** A peer that waits sends 40 bytes on each connection every 2 s.
