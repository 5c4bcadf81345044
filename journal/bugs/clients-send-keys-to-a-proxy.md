# A key for a gateway on this machine went to a proxy, in the clear

**Status:** fixed

**Found by** an independent review.

**How it showed.** With `HTTPS_PROXY` set, the proxy received a batch's `authorization` for `http://127.0.0.1`.

**Cause.** ureq takes the first proxy variable for any scheme, and neither it nor Python spares loopback.

**Fix.** `proxy_for` picks by each URL's scheme, for batches and for weights, and never for this machine. The Python client does the same.

**Test.** `test_no_proxy_sees_a_request_to_this_machine_or_one_of_another_scheme` in `tests/test_batch_faults.py`.

**Cost.** `http_proxy` alone no longer serves an HTTPS URL.
