# G13. With `--api-key`, a site of `--cors-origin` could kill peers

**Status:** fixed

**How it showed.** Its preflight passed, and `DELETE /swarm/peers/NAME` gave 204. Any key could also start processes without end.

**Cause.** A right key ended the check before the origin was looked at, and every route answered preflights.

**Fix.** The dashboard's routes answer no preflight, and check the origin with keys too. A page that the browser calls `same-origin` passes, so that a
proxy may change the host. At most 16 peers run beyond `--peers`.

**Test.** `test_another_site_cannot_press_the_buttons_even_with_a_key_and_nobody_starts_peers_without_end` in `tests/test_limits.py`.

**Attacked.** By reading only. Nothing was found.

**Cost.** A proxy with no TLS must pass on the `Host` header for the dashboard to work.
