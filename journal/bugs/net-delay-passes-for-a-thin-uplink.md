# Delay passes for a thin uplink, and long prompts suffer from a wrong estimate

**Status:** open (waits)

**Found by** an independent test of the network under faults, and one of the defaults.

**How it showed.** After 20 s of delay and loss, a peer took its 18 Mbit/s for 0.25, and a prompt of 5 s took a minute. The other way round, peers on 1 Mbit/s that were not told so refused a long prompt as `busy` after 28 s of progress.

**Cause.** Any round trip above a connection's least counts as a queue, and the estimate falls to what happened to be sent. It then doubles only in five minutes. In the second case the session's forecast seems to rest on the estimate from before the peer had learnt its link.

**Tried.** Nothing yet. A jam could be believed only if the queue shrinks when the peer sends less, and a forecast be worked out again when an estimate changes.

**Test.** `a_spell_of_delay_and_loss_is_forgotten_within_ten_seconds`, which is expected to fail. It shows only the first case.

**Cost.** None.

**Known issue.** A spell of delay or loss can make a peer take its uplink for a thin one for minutes, so that prompts are slow or refused. A long prompt can also be refused by idle peers on thin uplinks that have no `--bandwidth`.
