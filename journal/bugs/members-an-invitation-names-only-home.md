# An invitation named three peers in the founder's home, and none that a friend could dial

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Two members had public addresses, and the founder had three more machines at home. With her peer off, a newcomer got `unreachable`.

**Cause.** The invitation named the latest three peers that answered the founder.

**Fix.** Public addresses go first, and among them different ones.

**Test.** `an_invitation_names_peers_that_a_friend_can_dial_before_those_at_home` in `crates/relay/src/members.rs`.

**Cost.** None.
