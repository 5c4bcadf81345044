# A node exited when its log's disk was full

**Status:** fixed

**Found by** an independent test that followed users' reports about other engines.

**How it showed.** Under `relay serve --json > FILE`, the first event that did not fit ended the peer with exit code 1. So did the first event after a pause, if the peer had outlived its terminal.

**Cause.** An error on stdout was forgiven only if stdout had been a terminal at the start. One that has hung up is none, and a pause is a start.

**Fix.** `serve`, `gateway` and `up` drop what stdout does not take, and say so once. A line that was cut is finished first, once there is room. A pipe whose reader has gone still ends them. The rest of a cut line goes along through a pause, which at first lost it.

**Test.** `tests/test_full_log.py`.

**Cost.** Events are missing from a log for as long as its disk is full.
