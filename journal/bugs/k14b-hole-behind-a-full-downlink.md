# K14b. `no_holder` comes late to a client whose downlink is seconds behind

**Status:** fixed

**How it showed.** Forty sessions share a downlink of 1 Mbit/s, and a block's only holder freezes. On three seeds of six, ten sessions had not been
told `no_holder` after 5 s. In the fuzzer's seed 5720, answers of holders that had crashed went on arriving for 5 s. The reverse is seen too: with
`--real-transport`, a sole holder whose answers were seconds late was said to be missing (702066 and 703741, two of 4,000 seeds). Seed 702682 had a
late notice that was not traced.

**Cause.** The client learns of a hole from answers that stop, or from a reset. Both wait behind the rows that were sent before. Where that queue is 5 s long, no rule on what has
arrived can be both true and in time.

**Fix.** The queue is kept short. Where one step of all its sessions would take the downlink for over 2 s, the client opens its rings, and each token waits for a turn before it is sent on
(`Shared::take_downlink_turn`). The turns fill 95% of the link, and at most half a second of it is queued. A session that waits for its turn is told of stalls as any other.
Answers that are late for other reasons are in [K14e](k14e-notices-in-rare-storms.md).

**Test.** `a_hole_is_told_in_time_to_a_client_whose_downlink_is_seconds_behind` in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, on 15 fresh seeds. Late notices fell from 288 to none, and with `real_transport` from 316 to 23, which is [K14f](k14f-holes-on-the-worst-links.md). With no fault the client lost 2% of its tokens on either transport.

**Cost.** In that world without its fault, on one seed, the client gets 7.3 tokens a second in place of 7.4. Its longest pause falls from 9.2 s to 3.1. The turns go by the link's stated speed,
so a client that understates it is slowed to that, if it has so many sessions.
