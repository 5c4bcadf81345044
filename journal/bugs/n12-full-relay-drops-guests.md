# N12. A full relay dropped all its guests after 45 minutes

**Status:** fixed

**How it showed.** With `--guests 2` and two guests, clients got `no_holder` from the first renewal on.

**Cause.** `libp2p-relay` counted a guest's own place against its renewal.

**Fix.** In our own relay ([N1](n1-renewal-aborts-relay.md)), a peer that has a place always gets it again, on the same connection or a new one.

**Test.** `a_full_relay_renews_its_guests_and_takes_them_back_as_often_as_they_are_cut_off` in `crates/net/src/node/tests/circuits.rs`.

**Attacked.** By reading: a renewal never meets the limit, and the end of an old connection does not take the place that a new one has.

**Cost.** None.
