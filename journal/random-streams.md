# A random stream for each mechanism

**Problem.** A client's sessions drew from one stream, and so did all parts of membership. One more draw for a tap changed every later price, poll and review, so no two designs could be compared on one history.

**Choice.** `protocol/src/random.rs` derives a stream from the node's seed for each mechanism. A stream for each session as well was not tried. A mechanism that sends anything still changes what follows, since the network's jitter is one stream.

## What the redraw showed

`REDRAW=N` now does the same to the tests at will. All 20 expected failures among the simulated worlds still failed. Of the fuzzer's 16 listed seeds, none had failed in all of ten redraws, and 12 in two to eight.

| failed | why | what was done |
| --- | --- | --- |
| a repair beside a crowd | [a bug](bugs/s13i-a-repair-waits-out-three-dials.md) | mended |
| a hole told to a late client, on one of 40 seeds | what is left of [K14e](bugs/k14e-notices-in-rare-storms.md) | nothing: it passes after a later change, but failed one further redraw of three |
| six stories with a liar, K1b's expected failure among them | they took the fastest holder to be chosen, but prices have 12% of noise and are mostly distance | the liar is now the only choice, or by far the best |
| the cost of gossip, on 3 seeds of 8 | its minute began with a large change of load by every peer, which took about 350 of its 1,000 B/s | that is left out, the limit is 650, and small changes may add 20 |
| placement from a lagging DHT | one block had a single holder | left to placement |

K11 could not be made more frequent in its simulated world: later clients admit fewer sessions, and with 400, 500 or 1,000 clients to a core none of six seeds showed it. It is scripted instead.
