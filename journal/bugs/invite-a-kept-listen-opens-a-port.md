# A member's restart opened the router's port against a kept `--listen`

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A member with `--invite` listened on one address, and so asked no router. Restarted by `--data`, it listened there again, and had the router forward its port.

**Cause.** Only a founder's kept `--listen` was consulted.

**Fix.** Every peer's is.

**Test.** `a_member_s_kept_address_opens_no_port` in `tests/test_founder_s_faults.py`.

**Cost.** None.
