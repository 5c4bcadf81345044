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

## Open, and still without a test

- Beside a holder that comes and goes, [the audit](audit.md) saw answers go unverified without the required silence, on two of three seeds. They said so.
- A damaged model's error can come minutes late while a holder is away.
- At 1 Mbit/s behind a queue of 50 ms, idle peers with no `--bandwidth` refused a long prompt with a false `no_holder`, 2 times of 4.
- With no relay left, a friend whose peer restarts stays parted from the others.
- After a hang-up during a cut, an empty swarm keeps that session's room, and is `busy` for up to 30 s.
- Other random draws fail three tests now and then: of thin uplinks, of placement, and of a late client's hole.
- The fuzzer's seed 831365 with liars has a long wait. Seed 2072, with `--liars --where-possible --cache-ends --drafts`, had nine routes in one wait.
- Shards of 50 peers, which only the lab can ask for, do not settle.
