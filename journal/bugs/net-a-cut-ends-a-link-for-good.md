# With no relay left, a long cut ended a link for good

**Status:** fixed

**Found by** the trials of [detours](../detours.md).

**How it showed.** Two friends behind routers had gone on without their founder. After a cut of over 8 s, neither reached the other again.

**Cause.** The cut timed their link out, and a hole was punched only over a circuit, which needs a relay.

**Fix.** While a relayed peer has no relay, its punched connections time out only after 15 minutes, on Linux. It also keeps dialing the last eight that have closed, in the part that it had in their handshake (`net/src/circuit/holes.rs`).

Dialing alone failed: 24 s after the heal, both sides were still sending SYNs. A connection that times out sends no reset, so the routers probably still took it for open, and dropped each SYN from outside.
A connection that one side has kept is reset by the other at the heal, and the dials then meet. In both stories a new client had its answer about 2 s after the heal.

**Test.** `a_link_outlasts_a_cut_with_no_relay_left` and the story after it, in `tests/test_routers.py`.

**Cost.** A peer with no relay has up to eight more dials under way. It cannot help if a router has a new outside address by then.
