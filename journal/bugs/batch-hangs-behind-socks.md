# Through SOCKS, a batch hung after the proxy's machine had rebooted

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** It had 0 of 3 answers after 150 s. Directly, or through an HTTP proxy, it was done in 12 s.

**Cause.** ureq's SOCKS connector makes its own socket, which had no keepalive.

**Fix.** We make the socket, and `tokio-socks` does the handshake on it.

**Test.** `test_a_batch_asks_again_when_the_gateway_s_machine_has_forgotten_its_connection` in `tests/test_batch_faults.py`.

**Cost.** One small dependency.
