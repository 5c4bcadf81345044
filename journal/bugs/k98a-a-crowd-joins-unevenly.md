# K98a. Sixty peers that join together are sometimes uneven by two holders

**Status:** fixed

**Found by** other draws of a test of [placement](../placement.md), which failed with 3 of `REDRAW=1` to `40`.

**How it showed.** Sixty equal peers have room for five holders of each block. After 25 s some blocks had three, or seven. Every block was held, and no promise broke.

**Cause.** Two wrong estimates in a joining peer's view of the others' intents.

- It weighed its span against others as if only lower ids would get theirs, anywhere. Other spans then looked emptier than they would be, so only about one peer for each span stayed in each round, and the last ones loaded their sixth choice unchecked.
- Peers that had loaded early saw the same gaps and announced moves, several for one gap. A joiner counted them all, and went elsewhere. Most of them then stayed, and the gap took one move after another to close.

**Fix.** A joiner leaves out only the higher ids that want its own blocks, and counts a move only once it is under way (`placement/choice.rs`).

Sixty peers on 12 spans, simulated, after 25 s. The seeds are the test's first four, each with up to 100 redraws:

| change | worlds | uneven by two | uneven at all | loads | the last serves after |
| --- | --- | --- | --- | --- | --- |
| none | 400 | 4 | 29% | 61.2 | 21.1 s |
| leave out only its own rivals | 400 | 1 | 16% | 60.7 | 19.4 s |
| do not count intended moves | 400 | 1 | 20% | 61.1 | 20.5 s |
| **both** | 400 | 0 | 1% | 60.0 | 16.1 s |

**Tried**, and left out.

| change | result |
| --- | --- |
| Hold the own span among lower ids against the best span among all intents. | 21 of 32 were uneven by two. A block's shortage of KV cache is relative to its view's mean, so two views' worths cannot be compared. |
| The first change, and up to ten changes of mind. | 23% of 128 were uneven. The guess that the sixth choice was the main cause was wrong. |
| The first change, and always the best span, with no rivals supposed. | 41% of 128 were uneven. |

**Test.** `sixty_peers_that_join_together_are_even_on_every_seed` in `crates/lab/tests/simulation/placement.rs`.

**Cost.** Perhaps 1% of the main job's pace. These are means and their standard errors on `lanternfish.toml`, simulated with 200 sessions, no events and 40 s measured. No promise broke in any run.

| | runs | hops | `pace_p50` | `pace_p99` |
| --- | --- | --- | --- | --- |
| before | 21 | 8.46 ± 0.07 | 201.3 ± 0.9 | 218.3 ± 1.7 |
| before, on other draws | 16 | 8.52 ± 0.07 | 202.3 ± 1.1 | 217.5 ± 2.1 |
| **after** | 21 | 8.52 ± 0.08 | 203.6 ± 0.9 | 221.5 ± 2.1 |
| after, with the old comparison once there are seams | 21 | 8.53 ± 0.06 | 203.9 ± 0.9 | 221.9 ± 2.9 |
