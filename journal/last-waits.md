# The last long waits in swarms with few holders

**Decision.** A hop has a tap unless at least four others hold it whole. A downlink's quotes count a herd from its specs on, and clients' own replays keep to its shares.
A hop's loss is priced by its worst block.

## The problem

At 9d86995d, two of the gate's ten runs of `two-sites` had long waits, and `holes`, `liars` and `hostile` each broke one promise. All but the second row were traced with
`--log relay_lab=debug,relay_protocol::client::pipeline=trace`.

| run | cause | now |
| --- | --- | --- |
| `two-sites:real:1`, three waits of up to 12.9 s | two wrong estimates, below | mended |
| `two-sites:ideal:1`, two of up to 12.9 s | by its routes, the same: all turned to one peer, and most left it at once | mended |
| `holes:real:1`, a newcomer went first | [a new holder gave no head start](bugs/admission-a-returned-holder-serves-newcomers-first.md) | mended, but for K13's part in it |
| `liars:real:1`, 18 s | [a standby had once computed wrongly](bugs/client-a-spoilt-standby-costs-two-replays.md) | open |
| `hostile:real:1`, 10.2 s | [W1](bugs/w1-k8-herds.md). A desktop carried 57 sessions, 46 of them into one rig. When that froze, this one's copy was still empty, and its replay got no row for 8 s | open |
| W2b's burst, up to 13 s | [clients flooded a downlink](bugs/client-replays-flood-a-downlink.md) | mended |

## `two-sites`

Three peers held blocks 47 to 56 whole. That is a quarter of the others, so hops there had no tap. One vanished, and the 33 or so sessions of the second all put their new copies on the third, in the other region.
After 43 s those had 200 to 300 rows of 400 to 1,000. The few sessions that did have taps had full copies.

Then the second crashed. A downlink's quote left out each replay that had no row yet, so one peer let in much of the herd. A session was quoted 1.7 s, a second later 11 s, and got 50 rows a second.
The uplink's quotes [had been mended](replay-queues.md) for just that. Now a repair counts in other repairs' quotes for its first second, with or without rows. It gets no newcomer refused.

| the same worlds | broken | waits over 2 / 5 / 8 / 10 s | `pause_p99`, s | `pace_p99`, ms |
| --- | --- | --- | --- | --- |
| `real:1`, before | 3 | 64 / 29 / 14 / 4 | 8.0 | 374 |
| with taps, quotes and shares | 0 | 66 / 17 / 4 / 0 | 7.4 | 370 |
| `ideal:1`, before | 2 | 20 / 9 / 8 / 3 | 12.1 | 324 |
| with taps, quotes and shares | 0 | 21 / 11 / 2 / 0 | 5.6 | 334 |

The three were not measured apart here. In the burst, the quotes changed no score. Seeds from 101 on were named beforehand, and these are all that were run to their end:

| run | broken | waits over 5 s | `pause_p99`, s | `pace_p99`, ms |
| --- | --- | --- | --- | --- |
| `real:101`, at d8dbd7f3 | 0 | 0 | 1.7 | 330 |
| `drafts:101`, at d8dbd7f3 | 0 | 4 | 6.3 | 277 |
| `real:102`, at b8b3ca6f | 0 | 5 | 4.6 | 335 |

Three clean runs show little, as eight of ten were clean before. On seed 2, at 9d86995d, drafts gave a `pause_p99` of 2.9 s against 3.1. Seed 101's longer pauses with drafts were not traced.

The margin is thin. In `ideal:1`, 21 of 30 back halves still drew one peer, and some of those copies were under half full. The lots know a holder's compute and room, but not its downlink.

## A loss that seemed cheap

Real processes behind thin links waited up to 21 s, as a client that was short of CPU had opened no standbys. `Choices::cold_replay_ms` took the quickest holder of any one block for the whole hop, and said 0.7 s.
The first mend took each block's quickest holder that has room for the session and its rivals, and the worst of the blocks. An overloaded client, which opened none at all, now opens one where the pause would pass 16 s. Neither was measured alone.
Together they took the audit's `taps` from 21 s to 2.1. Its `cold` still waited 24 s, since one quick holder had room for a few sessions but not for the herd. So the room must be the whole herd's.

## What the new draws showed

Three tests failed on the way. None was changed.

| test | cause | fix |
| --- | --- | --- |
| `nor_on_any_of_thousands_of_seeds`, seed 1397 | A peer that withheld its outputs also missed four deadlines in one wait. The time of each was counted against nobody, so the session went back every time. | The poll that a hop leaves unanswered counts, for up to a second. |
| `sessions_leave_peers_that_answer_ever_later_and_do_not_go_back`, 16 s | [A standing delay](standing-delays.md) takes two timed answers to know. Those for replicas that had been given up were not timed, so repairs went from one delayed peer to the next. | A suspect's first answer is timed from its silence. One late answer keeps a waiting session from a peer that has none of its rows. Seeds 1 to 20 then stay under 10 s. |
| `notices_are_true_and_in_time_where_holders_come_and_go` | [K14e](bugs/k14e-notices-in-rare-storms.md) | see there |

The first guess at the second was that a peer which is first met behind a queue passes for a distant one. That is so, and is mended too, but alone it changed none of the counts on ten seeds.
