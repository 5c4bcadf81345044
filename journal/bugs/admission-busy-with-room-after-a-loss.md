# Requests that fit are refused as `busy` just after a holder has stopped or restarted

**Status:** open (admission)

**Found by** an independent test of clients' records under faults, on real processes.

**How it showed.** Two holders of 8,192 positions serve five answers of 1,000, and two gateways send tiny requests. One holder stops politely, and for 15 s the first gateway's requests wait or are refused, beside 2,870 free positions.
If it crashes and starts again, both gateways' requests are refused for 5 s. The test has the second case.

**Cause.** By reading: the survivor keeps half its KV cache for the lost holder until its next review, up to 2.5 s later, and the client takes its refusal as final.
Having turned one gateway away, `Reputation::is_over_share` in `protocol/src/server/reputation.rs` refuses the other for 15 s, although that rival has since been served.

**Tried.** Nothing yet. A peer could review its reserve whenever a holder comes or goes, and forget a rival once it has admitted it.

**Test.** `test_a_request_that_fits_is_served_while_a_holder_restarts` in `tests/test_known_admission.py`, expected to fail.

**Known issue.** For up to 15 s after a holder stops or restarts, requests that fit can be refused as `busy`.
