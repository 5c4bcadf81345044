# A SOCKS5 proxy with an empty password could not be used

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `socks5://user:@HOST` failed, though the proxy asked for no password.

**Cause.** The library that keeps such connections alive refuses an empty name or password before it asks the proxy, since RFC 1929 has none.

**Fix.** Such a login is not offered. A proxy that demands one still refuses.

**Test.** `test_a_batch_asks_again_when_the_gateway_s_machine_has_forgotten_its_connection[empty-password]` in `tests/test_batch_faults.py`.

**Cost.** None.
