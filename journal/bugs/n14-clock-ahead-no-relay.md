# N14. A peer behind a router whose clock was over an hour ahead was never reached

**Status:** fixed

**How it showed.** It said that it was serving, and every client got `no_holder`. With a clock that was behind, it renewed too late.

**Cause.** `libp2p-relay` subtracted the guest's wall clock from the relay's, and took a negative result for an error.

**Fix.** As for [N2](n2-relay-aborts-guest.md): no wall clock is read. A peer that has had no relay for 15 s now also says so, and what its owner can
do.

**Test.** `a_guest_takes_no_notice_of_the_date_at_which_its_relay_says_that_the_reservation_ends` in `crates/net/src/node/tests/circuits.rs`, and
`a_reservation_is_renewed_well_before_it_ends_by_the_peer_s_own_clock` in `crates/net/src/reach/relayed_peer.rs`.

**Attacked.** By reading: neither side uses a wall clock for anything but the date that the relay writes.

**Cost.** None.
