# Behind a thin uplink with a short queue, a long prompt is told `no_holder`

**Status:** open (notices)

**Only** on slow machines or links.

**Found by** an independent test of [swarms at their defaults](../defaults-under-faults.md).

**How it showed.** Idle peers with no `--bandwidth` had uplinks of 1 Mbit/s behind queues of 50 ms, and a prompt's rows took 41 s on each. With one holder for each block, 4 sessions of 4 were told `no_holder`, and one of them was refused.
With two holders, 4 of 4 were told `capacity`, and ended well. The machine was busy with other work.

**Cause.** Not traced. It may be that of [a peer that is learning its uplink](net-a-thin-peer-looks-dead-while-it-learns.md), but the notices went on for two minutes. Such a queue drops packets where a long one delays them.

**Tried.** It was reproduced in network namespaces. No fix was built.

**Test.** `test_behind_a_short_queue` in `tests/test_thin_queues.py`, which is expected to fail.

**Cost.** None.

**Known issue.** Where peers with no `--bandwidth` have uplinks of about 1 Mbit/s behind routers with short queues, a long prompt can be told `no_holder` or `capacity`, or be refused, although its holders are up and idle.
