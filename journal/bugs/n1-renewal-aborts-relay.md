# N1. A stranger aborted any peer that can be dialed

**Status:** fixed

**How it showed.** A stranger took a reservation, asked to renew it on a stream whose window it had used up, and gave credit only after the first had
expired. The peer died of SIGABRT.

**Cause.** `libp2p-relay` 0.22, the latest release, keeps a reservation in two places. It removed one at the expiry, and expected to find it when the
late answer had been written.

**Fix.** `net/src/circuit` is our own relay and client for the same protocol, and the crate is gone, with our two workarounds for it. A place is one
entry, made before the answer is written, and nothing follows from the writing. Requests are limited to 2 KiB and 10 s, and answers to 10 s. We read
what else handles a stranger's bytes (Kademlia, AutoNAT, request-response, hole punching, pnet) for assertions that a stranger can reach. We found
none, but did replace [hole punching](net-punching-without-limit.md) and [the DHT's answering](n3-k5-unread-memory.md).

**Test.** `an_answer_to_a_renewal_that_is_kept_waiting_is_given_up` and `a_relay_passes_circuits_only_to_its_guests_and_cannot_read_them` in
`crates/net/src/node/tests/circuits.rs`.

**Attacked.** The code, AutoNAT's client, multistream-select and Kademlia's asking side were read for panics and unbounded memory, and none was found.
Damaged requests are now a test, `no_damaged_request_for_a_circuit_a_probe_or_the_dht_harms_a_relay`. With the libraries that it replaces, the code
shares no run of 14 words but signatures of traits.

**Cost.** About 700 lines of our own to keep up. Nothing changes on the wire.
