# Requests that fitted were refused as `busy` just after a holder had stopped or restarted

**Status:** fixed

**Found by** an independent test of clients' records under faults, on real processes.

**How it showed.** Two holders of 8,192 positions serve five answers of 1,000, and two gateways send tiny requests. One holder stops politely, and for 15 s the first gateway's requests wait or are refused, beside 2,870 free positions.
If it crashes and starts again, both gateways' requests are refused for 5 s. The test has the second case.

**Cause.** The survivor keeps half its KV cache for the lost holder until its next review, and refuses. A client then waits for a holder that is away. But the trace showed that a peer which has started again
names no blocks for its first seconds. So at its first answer it ceased to be a holder that is away, and the refusal became final. Counting only peers that the client had known as holders was not enough, since a new client knows none.
After a stop, the survivor had turned one gateway away, and `Reputation::is_over_share` in `protocol/src/server/reputation.rs` refused the other for 15 s, although that rival had since been served.

**Fix.** A newcomer waits for a peer that is starting as it does for a holder that is away (`Membership::starting`). A peer forgets a rival once it has admitted as much as it had refused.

**Test.** `test_a_request_that_fits_is_served_while_a_holder_restarts` in `tests/test_known_admission.py`, and `a_client_is_over_its_share_only_until_its_rival_has_got_what_it_asked_for` in `reputation.rs`.

**Cost.** While some peer is starting, a small full swarm says `busy` some seconds later. A request just after a loss may still wait 2.5 s for the review of the reserve.
