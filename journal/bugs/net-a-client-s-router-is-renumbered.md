# A client whose router gets a new address waits for its dead connections

**Status:** open (waits)

**How it showed.** In the audit's `routers:406` a session paused for 9.95 s, and was told `no_holder` although every holder was up. Tried apart, with punched holes,
12 of 12 sessions paused: for 8.5 to 8.9 s with no delay, and **for 10.2 s with round trips of 120 ms**. Over circuits it was 1.8 to 3.2 s.

**Cause.** Inferred from the times, and not traced. Nothing changes on the client's own machine, and the peer's router drops packets from the new address in silence. So the
connection lasts until `USER_TIMEOUT`, 8 s (`net/src/settings.rs`), and only then is the peer dialed again, through its relay.

**Tried.** Nothing. Left to try: once a connection has been silent for some seconds, dial beside it, and keep whichever answers.

**Test.** `a_client_whose_router_gets_another_address_dials_again` in `tests/test_nat.py`, expected to fail.

**Cost.** None.

**Known issue.** If your router's outside address changes during an answer, the answer can pause for a little over 10 s, and be told `no_holder` meanwhile.
