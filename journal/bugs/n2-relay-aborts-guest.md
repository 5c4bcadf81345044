# N2. A relay aborted its guests with one number

**Status:** fixed

**How it showed.** A reservation that expires at 2^64 - 1 killed the peer behind a router that had asked for it: `overflow when adding duration to
instant`.

**Cause.** `libp2p-relay` made a timer of the relay's date.

**Fix.** Our own client ([N1](n1-renewal-aborts-relay.md)) reads only the status of an answer. It renews every 20 minutes, by its monotonic clock.

**Test.** `a_guest_takes_no_notice_of_the_date_at_which_its_relay_says_that_the_reservation_ends` in `crates/net/src/node/tests/circuits.rs`.

**Attacked.** By reading: no number of a relay's is used but the status, and a circuit is taken only from the relay that was asked.

**Cost.** None.
