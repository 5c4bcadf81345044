# K4. A relay that answered but passed nothing on was never left

**Status:** fixed

**How it showed.** Its relayed peer stayed out of reach for good.

**Cause.** Heartbeats showed that the relay was alive, and nothing showed that it worked.

**Fix.** When no message has come through its relay for 3 s, a relayed peer calls itself through it, on a new connection and under a new identity. If
that fails, it takes another relay, and asks this one again only if no other answers. A relay that lets just those calls through is not found out.
SECURITY.md says that a relay can cut its peers off.

**Test.** `a_relay_that_passes_nothing_on_is_left_for_one_that_does` and `an_idle_guest_stays_with_a_relay_that_works` in
`crates/net/src/node/tests/circuits.rs`.

**Attacked.** One break: [a peer that was far from its relay left it](net-far-guest-changes-relays.md).

**Cost.** An idle relayed peer makes one short connection to its relay about every 4 s.
