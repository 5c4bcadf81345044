# Cold, striped, staged or twin

**Problem.** A replay is 16 KB a position. A lost rig has 130 sessions of some 500 positions, which is a gigabyte to
move and, on desktops, 30 s to compute, all at once.

All four are in the code, as `--strategy recovery=…`. Simulated, seed 1, at 4e4c3aa. "Late" counts waits of over 10 s.

| | lanternfish: p50 / `pace_p99` | `pause_p99` | KB a token | herd: `pause_p99` | late | long prompts: `pause_p99` | late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold | 318 / 369 | 5.2 s | 611 | 8.0 s | 12 | 23.7 s | 193 |
| striped | 314 / 364 | 5.0 s | 608 | 7.6 s | 21 | 9.3 s | 7 |
| **staged** | 321 / 373 | 3.8 s | 826 | 4.8 s | 0 | 7.6 s | 2 |
| twin | 326 / 381 | 3.7 s | 822 | 10.1 s | 132 | 7.8 s | 1 |

**Staged is the default**, for hops whose cold replay would take over 1.5 s, the herd included. It costs 2% of pace and
a third more traffic, and keeps the 10 s promise best. Twins compute every row twice, and their poor result in the herd
was not traced. With a threshold of 3 s or 6 s, traffic fell to 680 and 620 KB, and waits of over 10 s came back in
`lanternfish.toml` on fresh seeds.

Standbys reserve nothing, so they take no cache from sessions: a twin lives in what others have reserved and not yet
used, and is dropped when they need it. Staged rows are kept in ordinary memory. Sessions held and memory were not
measured for each of the four.

A standby is seldom one peer, since few hold all of another's span. All but its last hop must compute along, to make
the inputs of the next. So "staged" is about half twin.

The client's tapes are always enough: with no standby and no upstream, a repair starts from the nearest tape, or from
the token ids. The fuzzer draws all four.

## Detection

A token is overdue after the session's mean wait, four times its scatter, and 60 ms. Then every hop is asked, and one
that is 100 ms later than its round trip is raced. Each false alarm doubles that slack. Races are worth little:
without them `pause_p99` was 4.45 s against 4.22 s.

## Where this stands

At 794a396, simulated, seeds 1, 2 and 3. Multiples are of the idle chain.

| scenario | target | seed 1 | 2 | 3 | waits of over 10 s |
| --- | --- | --- | --- | --- | --- |
| lanternfish | `pause_p99` 2.5 s | 3.8 | 4.6 | 4.2 | none |
| herd | `pause_p99` 5 s | 7.9 | 8.9 | 6.0 | 4, 110, 0 |
| | `pace_p99` 1.6x | 1.65 | 1.62 | 1.51 | |
| stragglers | `pace_p99` 1.6x | 1.93 | 1.96 | 1.62 | 0, 2, 0 |
| long-prompts | `pause_p99` 5 s | 5.6 | 6.0 | 6.2 | 5, 4, 1 |
| overload | `pace_p99` 2x | 1.98 | 2.32 | 1.99 | none |
| | 8,000 tokens/s | 7,686 | 7,874 | 8,053 | |
| holes | `hole_max` 30 s | 14.7 | 17.4 | 12.6 | none |
| partitions, return | no promise broken | kept | kept | kept | none |
| soak | as good late as early | not measured | | | 1 in 14,848 sessions |

Refusals were also over their limit in herd's seed 2 (2.6%), long-prompts' seeds 1 and 2 (1.3% and 8.3%) and the soak
(0.2%). Sessions that lost no peer had a `pace_p50` of 333 to 366 ms in the herd, against 311 on an ordinary day. Of
these scenarios only `return.toml` has been run as processes.

**The 10 s promise is still broken** when several faults meet. The worst is the loss of several rigs that hold the same
blocks: their 400 sessions all need the same few holders, and are sent from one to the next for 6 s before a replay
begins. Whether that happens is luck, so herd's seed 2 gave anything from 0 to 186 late sessions on nearly the same
code. The other cases are a replacement that itself turns slow, and a long prompt that fails before its standby is
filled.

**Splitting a replay anew**, when one of its two senders lags, is a real trade-off. 10d307e is without it. There
long-prompts had 0, 1 and 0 late sessions, but `lanternfish.toml` had 7 on one seed of ten, behind a slow upstream. With
it, eight seeds had none. The main job decided it. Keeping only the half in which the client takes over was not tried.

**`pause_p99` of 2.5 s is far off.** The slow pauses are those of the sessions on the busiest rigs. About 0.8 s is
detection, and the rest is their queue at the few peers that hold the same blocks. Spans on a grid would make a standby
one peer, and cheap enough to give to every hop. That is the next thing to try.
