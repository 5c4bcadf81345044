# Spans that carry on from their neighbours' loose ends

**Problem.** With drafts a rig's uplink is what is scarce, so each of its hops should pass all of its blocks. On [the fixed grid](seams.md), spans of 10, 12 and 14 blocks seldom fit.
Peers counted only neighbours of their own speed, so desktops did not fill in where rigs were lacking: in one run a region had no rig for the last three blocks. Uplinks did not count at all.

**Decision.** A neighbour counts by the square of its throughput against the choosing peer's, through its blocks and its uplink, up to three times. A span is worth more if it begins where more
capacity ends than begins, and at a boundary that many use. A joining peer gives way only to rivals like itself. A serving peer moves only if its like are uneven too.

## A model first

A throwaway model let the main job's peers join one region, each blind to the latest 3% of the others. Three sessions for each peer then took the cheapest chains by the client's cost model. Means of 40 worlds,
for 120 / 230 peers. Each row below the second differs from that in one thing. The code has a weight of 0.75 for loose ends, and a slightly different formula.

| | ms a trip | hops | hops that another peer holds whole |
| --- | --- | --- | --- |
| the fixed grid | 326 / 306 | 9.79 / 9.50 | 61 / 78% |
| **loose ends**, weighing 0.5 | 305 / 292 | 9.07 / 8.89 | 71 / 83% |
| weighing 0.25 | 310 / 293 | 9.25 / 8.94 | 72 / 84% |
| weighing 1 | 302 / 290 | 9.04 / 8.85 | 67 / 83% |
| no liking for popular boundaries | 309 / 295 | 9.28 / 9.02 | 58 / 74% |
| a faster peer counts only once | 309 / 293 | 9.21 / 8.95 | 73 / 85% |
| throughput not squared | 309 / 293 | 9.36 / 9.12 | 70 / 82% |

Keeping the grid beside loose ends lost most of the gain, or all. So did being blind to 8% of the others. Hence the real code then placed 300 peers in two regions, and the model only judged the result, in six worlds:

| ms a trip, if all join within | 20 s | 5 s |
| --- | --- | --- |
| the fixed grid | 332 | 343 |
| loose ends | 300 | 327 |
| and only its like count as a peer's rivals | 299 | |
| **and it keeps a span that is good if all intents come true** | 297 | 318 |

## In the simulator the gain is much smaller

With the real transport. Pairs are before and after. None of these runs broke a promise. *A fifth* is 140 peers and 400 sessions in Europe, with answers of 200 to 400 tokens, 30 s measured and the busiest peer lost.

| world, seed | after | `pace_p50` | `pace_p99` | `pause_p99`, s | hops | moves |
| --- | --- | --- | --- | --- | --- | --- |
| a fifth with drafts, 1 | loose ends alone | 225, 225 | 261, 265 | 6.6, 4.7 | 11.35, 11.06 | 46, 19 |
| a fifth with drafts, 2 | loose ends alone | 222, 222 | 266, 261 | 6.3, 6.2 | 10.12, 9.77 | 51, 16 |
| a fifth without drafts, 4 | 107fe5d9 | 316, 313 | 339, 342 | 1.2, 2.2 | 10.40, 10.25 | 46, 18 |
| a fifth with drafts, 7 | 3970639f | 216, 208 | 250, 243 | 3.2, 2.0 | 10.94, 10.39 | 47, 18 |
| the main job with drafts and `tail_s=40`, 1 | as 107fe5d9 | 191, 194 | 248, 240 | 2.2, 2.3 | 10.49, 10.19 | about 90, 26 |

In the last row, before is a slightly earlier build. Seed 3 of a fifth ran only with loose ends alone, at 236 / 281.
**Hops fall by 3% and moves by 60%. The pace gains about 1%, which is within the noise.** Without drafts, a rig's hops used 94% of its blocks, against 89%, but a desktop's stayed at 87%.
In the model all use 98%. Real routes carry noise and old repairs, which is probably why: the rest of the gain is the planner's to take.

## Does it settle?

Moves in each 30 s from time 0, in four regions, at 3% of the load and with the main job's churn, on seed 1:

| peers | the fixed grid | loose ends | **and its like must be uneven too** |
| --- | --- | --- | --- |
| 55 | 1, 0, 1, 4 | 1, 2, 4, 10 | 1, 1, 4, 6 |
| 100 | 1, 0, 4, 1 | 2, 3, 9, 11 | 1, 1, 7, 8 |
| 200 | 1, 2, 0, 2 | 3, 0, 6, 4 | 2, 2, 2, 1 |
| 300, with `shard_size=200` | | | 6, 7, 12, 8 |
| 210, with `shard_size=102` | 84, 59, 41, 32 | 92, 61, 73, 62 | 86, 74, 60, 51 |

So idle peers in small regions follow churn about twice as much as they did. Without churn a test finds no move after a minute. **Shards of 50 peers do not settle in two minutes, before or after.** That is [now mended](bugs/k105-small-shards-never-settle.md). They have thin blocks,
for which outsiders come and go in each table. A shard of the default size has at least 384 peers.

## Wrong guess

**That placement kept a third of the peers idle.** Laptops and Asia are 36% of them, and without drafts neither is worth a hop. Drafts fill the rigs, and with them only 11 or 12% of the peers were in no session's last chain,
and Asia had 8 or 9% of the hops, before this change. After it those are 10% and 9%.
