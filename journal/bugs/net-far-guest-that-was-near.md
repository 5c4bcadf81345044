# A peer that had once had a near relay kept changing far ones

**Status:** fixed

**How it showed.** Found by reading [the fix for a far relay](net-far-guest-changes-relays.md), and then run. An idle peer left a near relay that passed nothing on, for one that worked and was 1.3 or 1.8 s away.
It gave up its place there 4 times in 40 s. A peer that had never had a near relay had the opposite fault: it stayed for good with the second far relay that passed nothing on.

**Cause.** The call by which a peer checks its relay passes the way twice, so each end of its handshake takes four round trips, and has 5 s. Beyond 1.25 s it always failed. The earlier fix only stopped checking,
and only for a peer that had never had a relay within a second.

**Fix.** Every relay is checked. Beyond a second the calling end has four round trips more, and it is enough that the peer's half of the handshake reaches it. That shows that bytes pass both ways.
The called end sends its half after two round trips, as it does for a caller beside the relay, so it needs no more time.

**Test.** `so_does_one_that_once_had_a_near_relay` and `far_relays_that_pass_nothing_on_are_left_one_after_the_other` in `crates/net/src/node/tests/circuits.rs`.

**Attacked.** Independently, at eight more distances from 0.9 to 2.1 s: the peer kept its place each time. At 2.3 s it had got no place after about a minute, which was not traced.
By reading, a relay can choose the weaker check by answering a second late.

**Cost.** A relay that is over a second away, and passes on handshakes but nothing after them, is not found out.
