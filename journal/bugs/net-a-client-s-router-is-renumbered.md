# A client whose router got a new address waited for its dead connections

**Status:** fixed

**How it showed.** In the audit's `routers:406` a session paused for 9.95 s, and was told `no_holder` although every holder was up. Tried apart, with punched holes,
12 of 12 sessions paused: for 8.5 to 8.9 s with no delay, and **for 10.2 s with round trips of 120 ms**. Over circuits it was 1.8 to 3.2 s.

**Cause.** Nothing changes on the client's own machine, and the peer's router drops packets from the new address in silence. So the
connection lasted until `USER_TIMEOUT`, 8 s (`protocol/src/transport/settings.rs`), and only then was the peer dialed again, through its relay.

**Fix.** Once nothing has been acknowledged for 1 s, in spite of two retransmissions, the node is dialed beside the connection (`net/src/wire/silent.rs`). If the old one is
still silent when the new one is ready, the new one takes over, and the latest questions are repeated on it. If the dial fails, nothing changes. Only Linux is asked what is
acknowledged. Elsewhere the sign is a ping that nothing follows for 2 s. The pause was 1.2 s, and 2.6 s with round trips of 120 ms, in one run each.

**Test.** `a_client_whose_router_gets_another_address_dials_again` in `tests/test_nat.py`, and `crates/net/src/node/tests/silent.rs`. That also plays a system which does not tell
what is acknowledged, but nothing was run on Windows or macOS.

**Attacked.** Independently. [A false address undid it](net-a-false-address-keeps-a-silent-connection.md), which is fixed.

**Cost.** A node that has vanished is dialed from 1 s on, instead of 8 s. While it has something unacknowledged, a node wakes at least every 0.3 s. Off Linux, a peer that is frozen for 2 s gets a needless call.
