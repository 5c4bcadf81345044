# A relayed peer could make its callers dial a third party without limit

**Status:** fixed

**How it showed.** By reading. SECURITY.md admitted 24 dials for each circuit.

**Cause.** In `libp2p-dcutr` only the side that leads counts its attempts, and the caller dials whenever it is asked. The crate also keeps an entry
for each dial for good. And once a peer had been seen at nine addresses, we refused all its attempts for naming too many.

**Fix.** `net/src/circuit/punching.rs` is our own, for the same protocol. Both sides make three attempts for a circuit, each at the latest seven
addresses, and forget the circuit when it ends.

**Test.** `a_guest_cannot_make_its_caller_dial_a_third_party_more_than_a_few_times` in `crates/net/src/node/tests/circuits.rs`. `tests/test_nat.py`
punches real holes.

**Attacked.** With the dial back, eight addresses made 25 dials for a circuit, which was more than SECURITY.md had admitted. Seven make 22, so that
page says 24 again. All circuits together had [no limit](net-dials-beyond-the-limit.md).

**Cost.** None.
