# N11. Peers behind one router needed minutes to come back after a cut

**Status:** fixed

**How it showed.** Six peers behind one address lost their uplink for 10 s. Their session went on 102 s after it was back.

**Cause.** A relay gave an address 8 reservations, and then one each 30 s, even with places free.

**Fix.** Reservations have no rate. One address may have every place. When all are taken, an address that has more than half of them gives up its
least used one to an address that has fewer.

**Test.** `a_full_relay_renews_its_guests_and_takes_them_back_as_often_as_they_are_cut_off` in `crates/net/src/node/tests/circuits.rs`, and
`one_address_may_have_every_place_until_another_wants_its_half` in `crates/net/src/circuit/relay.rs`.

**Attacked.** By reading, for a way to take the place of a guest whose address has no more than half of them. None was found.

**Cost.** A peer can lose its place at a full relay, if over half of the places belong to its address. It then looks for another relay.
