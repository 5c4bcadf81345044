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

- A new peer's first prompt is refused at 28 s if its time goes mostly to attention, which peers do not measure at their start. One simulated world did not show it.
- Idle peers on thin uplinks refuse a long prompt. It shares [an entry](bugs/net-delay-passes-for-a-thin-uplink.md), though its cause may be another.
- A peer that is paused while it deletes a part of the weights holds up another that shares its folder, in silence.
- A template that joins a bare float with `~` gets it without an exponent, unlike in transformers.
- Other random draws fail three tests now and then: of thin uplinks, of placement, and of a late client's hole.
- The fuzzer's seed 267 with `--liars --where-possible` has a false `no_holder`. Seed 2072, with `--cache-ends --drafts` too, has nine routes in one wait.

Read in the code, and not shown: a SOCKS proxy's connections have no keepalive, and weights through any proxy may take a new connection for each range.
