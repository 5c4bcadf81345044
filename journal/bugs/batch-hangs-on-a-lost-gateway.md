# A batch hung when its gateway's machine lost power

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** It waited for over 150 s after the gateway was back, with `--stall-timeout 20s`.

**Cause.** Its threads waited in reads, and sent nothing that could draw a reset.

**Fix.** All HTTP clients are built in `crates/model/src/http`, with TCP keepalive. ureq has no setting for that, so the connector is ours. A limit on silence would have cut answers that rightly wait.

**Test.** `test_a_batch_asks_again_when_the_gateway_s_machine_has_forgotten_its_connection` in `tests/test_batch_faults.py`.

**Cost.** One probe in 10 s on a silent connection.
