# Delay passed for a thin uplink

**Status:** fixed

**Found by** an independent test of the network under faults, and the audit.

**How it showed.** After 20 s of delay and loss, a peer took its 18 Mbit/s for 0.25, and a prompt of 5 s took a minute. Two waits of over 40 s in the audit probably had the same cause.

**Cause.** Any round trip above a connection's least counted as a queue, and the estimate fell to what happened to be sent. The peer's own pacing then made the link look full, so it fell again. It rose only slowly, and never while packets were late.

**Fix.** In `protocol/src/health/uplink_gauge.rs`, a fall is now tested.

- A limit is proven only if the link was surely given more than it carried. Otherwise a full link's estimate rises tenfold in about 2 s.
- Lateness that stays level for 3 s, while TCP holds nothing back, is no queue. The estimate rises through it.
- After 12 s of level lateness the falls have not helped, and are undone when it ends.

| `thin-uplinks.toml`, peers not told, seeds 1 to 40 | tokens a second | broken promises | mean `pause_max`, s |
| --- | --- | --- | --- |
| before | 13.7 | 0 | 1.7 |
| a proof takes two jams, and lapses after 15 s | 12.8 | 2 | 2.4 |
| it does not lapse | 13.6 | 2 | 2.0 |
| **one jam will do, with a backlog and an overload or a growing queue** | 13.6 | 0 | 1.9 |

**Test.** `a_spell_of_delay_and_loss_is_forgotten_within_ten_seconds`, `a_route_that_has_become_longer_is_soon_filled_again` and `a_wide_link_whose_packets_are_often_late_soon_carries_a_replay` in that file.

**Cost.** A thin link may be overfilled once more while it is learnt. A spell of loss that is shorter than 12 s can still pass for a proof, and the next prompt then needs about 15 s to undo it.
