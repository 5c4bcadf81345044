# Swarms at their defaults, checked against the promises

An independent test recorded what clients of 9d86995d sent and got: 11 runs of real processes, 1,588 sessions, 152,470 tokens and 274 kills, stops, pauses, slowdowns and cuts.
Nine swarms were public. They had one to four holders of a block, unequal caches, follow-ups, long prompts and thin uplinks. Its checker caught 8 of 8 forged records.
The machine was shared with other work.

| promise | checked | broke |
| --- | --- | --- |
| exact tokens | 888 answers | 0 |
| whole, with the digest | 691 | 0 |
| no session fails | 888 | 0 |
| 10 s | 151,779 waits | 20: 18 with [one live holder](bugs/verifying-an-unusable-holder-counts-as-a-witness.md), 1 in a replay, 1 in full caches |
| a notice within 5 s | 90 waits | 0 |
| no newcomer passes a starving session | 14 notices | 0 |
| true reasons for stalls | 303 | 0 |
| true refusals, other than `busy` | 73 | 5: 4 with one live holder, 1 unexplained |
| a token or a refusal in 30 s | 1,588 | 0 |
| no move makes a hole | 5 moves | 0 |
| witnesses, and no false liar | 695 answers | 0 |
| `unverified` is true | 29 | 0 |
| `Retry-After`, token counts and exit codes | 520, 649 and 97 | 0 |
| no node dies by itself | 339 processes | 0 |

It did not judge the 504 refusals as `busy`, nor whether `capacity` was true. Shards were not reached.

## Open, and still without a test

- A new peer's first prompt is refused at 28 s if its time goes mostly to attention, which peers do not measure at their start. One simulated world did not show it.
- Idle peers on thin uplinks refuse a long prompt. It shares [an entry](bugs/net-delay-passes-for-a-thin-uplink.md), though its cause may be another.
- A peer that is paused while it deletes a part of the weights holds up another that shares its folder, in silence.
- A template that joins a bare float with `~` gets it without an exponent, unlike in transformers.
- Other random draws fail three tests now and then: of thin uplinks, of placement, and of a late client's hole.
- The fuzzer's seed 267 with `--liars --where-possible` has a false `no_holder`. Seed 2072, with `--cache-ends --drafts` too, has nine routes in one wait.

Read in the code, and not shown: a SOCKS proxy's connections have no keepalive, and weights through any proxy may take a new connection for each range.
