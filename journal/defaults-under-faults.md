# Swarms at their defaults, checked against the promises

An independent test recorded what clients of efa3a492 sent and got: 33 runs of real processes, 4,351 sessions, 565,706 tokens and 1,006 kills, stops, pauses, cuts and lies.
Thirty swarms were public. They had unequal caches, answers with no limit, follow-ups, slow readers and drafting models. Its checker caught 8 of 8 forged records.
The machine was shared with other work.

| promise | checked | broke under load |
| --- | --- | --- |
| exact tokens | 2,341 answers | 8, all through a liar's blocks that were named as unverified |
| whole, with the digest | 1,804 | 2, likewise |
| no session fails | 2,341 | 0, besides 4 that were rightly not to be trusted |
| 10 s | 563,902 waits | 27: 22 with one honest holder beside a liar, 5 in small or full caches |
| a notice within 5 s | 390 waits | 0 |
| no newcomer passes a starving session | 92 notices | 0 |
| true reasons for stalls | 564 | 5 said that a holder was lacking |
| true refusals, other than `busy` | 28 | 10, in full swarms after a cut or a crash |
| a token or a refusal in 30 s | 4,351 | 0 |
| no move makes a hole | 4 moves | 0 |
| routes, witnesses, and no false liar | 5,155, 1,870 and 233 | 0 |
| `unverified` is true | 690 | 3, after the client's own cut |
| statuses, token counts and exit codes | 1,759, 1,754 and 99 | 0 |
| no node dies by itself | 742 processes | 0 |
| memory and descriptors stay level | 39 minutes | 0 |

It did not judge the 1,784 refusals as `busy`, and did not reach verifying across shards. Its aimed scripts found eleven more bugs, all in how an answer goes on
with one holder of a block. Their entries' names begin with `verifying-`.

A like test of 9d86995d had 152,470 tokens and 274 faults. It found no wrong token, 20 waits of over 10 s and 5 false refusals, nearly all with
[one live holder](bugs/verifying-an-unusable-holder-counts-as-a-witness.md).

## Again, with shards, routers and no gossip

Another independent test recorded c8d6efc5: 32 runs of real processes, 4,791 sessions and 421 faults, in public and private swarms, some with self-placed peers, shards, routers or `--no-gossip`.
Its checker caught 8 of 8 forged records. The machine was shared with other work.

| promise | checked | broke |
| --- | --- | --- |
| exact tokens | 509,715 | 0 |
| exact scores, states and choices | 827 | 0 |
| whole, in order, with the digest | 3,151 | 0 |
| no session fails | 3,636 | 0 |
| 10 s | 506,564 waits | 25: 9 beside a small third holder, 5 beside a liar, 4 beside odd adverts, 1 on a slowed peer, 6 short of CPU |
| a notice within 5 s | 360 | 0 |
| no newcomer passes a starving session | 55 | 0 |
| true reasons for stalls | 298 | 0 |
| a stall that names a lacking holder | 408 | 58: 39 beside colluding mocks, 10 behind a frozen relay, 9 short of CPU |
| true refusals, other than `busy` | 33 | 14: 10 beside those mocks, 4 just after a crash |
| a token or a refusal in 30 s | 4,732 | 0 |
| no move makes a hole, and holes are filled | 31 and 17 | 0 |
| routes and witnesses | 12,407 and 4,640 | 0 |
| no false liar | 761 | 135, all in the one run with colluding mocks |
| `unverified` is true | 1,131 | 12 behind a frozen relay, and 6 in partial cuts that the checker could not judge |
| no node dies by itself | 831 | 3, of [a huge window](bugs/peer-a-huge-window-overflows.md) |

It did not judge about 675 refusals as `busy`. Aimed scripts, which are not in the table, [ended an answer](bugs/placement-a-move-ends-a-long-answer.md) and [hung others](bugs/placement-waiting-answers-hold-their-spare-peer.md).
