# A batch sent its key to a proxy that it should have passed by

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** It used the proxy for this machine's own name, and despite `no_proxy=corp.test` or `10.0.0.0/8`, which curl obeys. A key with a CR after it gave "no gateway answers".

**Cause.** Only `localhost` named this machine, and ureq reads `no_proxy` as exact names and wildcards. Only the gateway trimmed its keys.

**Fix.** The machine's name, subdomains and networks are exempt too, and the key is trimmed.

**Test.** `test_no_proxy_sees_a_request_to_this_machine_s_own_name` and `test_a_key_may_have_a_line_s_end_after_it` in `tests/test_batch_faults.py`, and `no_proxy_takes_domains_and_networks` in `crates/model/src/http/mod.rs`.

**Cost.** None.
