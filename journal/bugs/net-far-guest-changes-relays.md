# A peer that was far from its relay kept changing relays

**Status:** fixed

**How it showed.** With a round trip of 0.8 s or more to a relay that worked, an idle relayed peer took it for one that passes nothing on. With 0.6 s it did not, but the test's
path does not delay TCP's own handshake.

**Cause.** The [call by which it checks its relay](k4-relay-passes-nothing-on.md) had 5 s for two dials, one inside the other, and for the answer.

**Fix.** A call dials the relay first, so each dial has its own 5 s, and the check has 16 round trips more in all. Beyond a second even the circuit alone can take too long, since it passes
the way twice. So a peer that has left a relay, and has never had one within a second, no longer checks.

**Test.** `an_idle_guest_stays_with_a_relay_that_works_and_is_far_away` in `crates/net/src/node/tests/circuits.rs`.

**Attacked.** A peer that had once had a near relay [still kept changing](net-far-guest-that-was-near.md). The fix for that replaces the rule for relays beyond a second.

**Cost.** None is left. Until then, a peer that was over a second from all relays did not notice one that passed nothing on.
