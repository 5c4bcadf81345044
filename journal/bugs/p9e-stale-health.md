# P9e. `/health` was up to 30 s out of date

**Status:** fixed

**How it showed.** One case of P9. It said 503 20 s after a hole had closed, and 200 at the next look.

**Cause.** While nobody looks, a gateway surveys the swarm only every 30 s. `/health` answered from that survey, and merely set off the next.

**Fix.** If the last survey is older than its rest and a second, `/health` waits for a new one (`Surveyor::current_peers`). The dashboard looks again at once, and
`/metrics` must answer a scraper in time, so those still take the last survey.

**Test.** `test_health_is_true_the_first_time_after_nobody_has_looked_for_a_while` in `tests/test_api.py`.

**Attacked.** After the only holder had been frozen, the first look said 503, in 0.5 s.

**Cost.** A check that comes seldom takes as long as a survey: a round trip or two, or some seconds while the DHT still shows dead peers.
