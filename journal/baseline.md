# The baseline

The tag `baseline` is c5f1f7d: every hop goes through the client, a peer computes one step at a time, and routes are
blind to distance. All later work is measured against it.

## Simulated

`relay lab run scenarios/NAME.toml --out DIR --simulate`, seed 1. Times are in ms. The idle chain is 293 ms for the
large scenarios. No run broke promise 1, 2 or 6.

| scenario | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | tokens/s | refused | `hole_max` | broke 3, 4, 5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| lanternfish | 2,070 | 4,618 | 26,743 | 27,593 | 1,266 | 3.2% | 0 | 391, 1, 1 |
| herd | 2,032 | 6,368 | 66,020 | 26,804 | 1,218 | 5.7% | 0 | 429, 7, 1 |
| stragglers | 2,071 | 5,651 | 27,139 | 27,983 | 880 | 4.5% | 0 | 8,062, 0, 1 |
| long-prompts | 1,482 | 3,010 | 47,057 | 27,702 | 287 | 65.6% | 0 | 49, 0, 1 |
| overload | 2,476 | 7,463 | 33,422 | 27,742 | 1,868 | 62.4% | 0 | 6,120, 197, 0 |
| holes | 3,426 | 4,723 | 30,377 | 8,010 | 79 | 27.3% | 13,220 | 478, 152, 0 |
| partitions | 1,655 | 4,210 | 34,958 | 27,601 | 268 | 10.4% | 0 | 222, 1, 0 |
| smoke | 223 | 521 | 2,720 | 1,812 | 106 | 0 | 0 | none |
| return | no session in its window | | | | 18 | | 14,850 | none |

It is twice as slow as the rough model said. Of a mean token in `lanternfish.toml`, 1,289 ms are distance (twelve
round trips to peers anywhere), 406 queueing, 106 compute, 107 repair and 32 link. A prompt of 1,000 tokens is 180 MB
through the client's uplink, which is why so many are refused at 28 s.

`relay lab fuzz --seeds 0..10000` gives no wrong, missing or repeated token there. Four seeds (1537, 2566, 3604, 6442)
fail the deadline of 300 s. Two were looked into, and were still streaming at over a second a token. The limit was
left alone, and the ring meets it on all 10,000.

## As processes

Measured a few commits before the tag, at f30f60c, one run each (`processes.md` has more):

| `lanternfish.toml` | `pace_p50` | `pace_p99` | `pause_p99` | tokens/s | refused | `late_p99_ms` |
| --- | --- | --- | --- | --- | --- | --- |
| as 700 processes | 1,928 | 4,920 | 14,329 | 1,234 | 1.2% | 1.95 |
| simulated | 2,001 | 4,721 | 17,356 | 1,262 | 4.8% | |

The two `pace_p50` are 3.7% apart, and promises 1 and 2 held in both.

At the tag itself, seeds 1, 2 and 3 as processes gave a `pace_p50` of 1,812, 1,559 and 1,427, and a `pace_p99` of 3,582,
2,990 and 3,606 (`main-job.md`). On seed 1 that is 12% below the simulator, where 10% was asked. Only some 280 sessions
are scored, and their pace depends on which region their clients fall in; the gap was not traced further.
