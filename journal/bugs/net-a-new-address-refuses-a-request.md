# A gateway whose machine got another address refused its next request

**Status:** fixed

**How it showed.** It gave 503 after 8 s, though a new client on that machine was served.

**Cause.** Once its address or route is gone, Linux sends nothing on a socket. With nothing unacknowledged the connection passed for sound, so nobody dialed beside it.

**Fix.** Unsent bytes count as not yet acknowledged, and unanswered probes as retransmissions. A machine whose process merely does not read answers those probes. The request now takes 2.2 s.

**Test.** `a_gateway_answers_at_once_from_another_address` in `tests/test_paths.py`.
