# What a peer and a client believe of each other's figures

**Decision.** A peer grants a replica a *course*, which is a length and a pace, and charges it for the pages that it takes. A client believes a
prediction of its own pace only up to three times the longest token that it has timed.

An audit from outside found three ways to stop a node. In each, an estimate rested on something that nobody checked.

## One replica grew until it had evicted a peer's sessions

The forecast lets a later session into room that an earlier one will need only afterwards. It assumed that all replicas grow equally fast. When that
turned out wrong, the last to be admitted was evicted. So a stranger claimed 7,900 of 8,000 positions, waited while four honest sessions came in, and then sent all its rows.

| option | against it |
| --- | --- |
| admit a replica again when it wakes | needed, but not enough: an attacker that trickles a row now and then never sleeps |
| count earlier sessions at their full length | safe, but by arithmetic it admits about 30% fewer in the main job, whose sessions hold 620 positions on average and end at 900 |
| evict from the client that holds the most | the honest gateway in the attack holds two thirds of the cache |
| evict whoever has grown the most | a latecomer that claims to end soon and then dawdles would make honest sessions look guilty |
| **hold each replica to the pace that it names, and forecast with that pace** | a client must know its pace before its first token, so it now sends the planner's prediction |

A liar can still be 1.56 times as fast as the forecast assumed, since paces within 25% count as equal both when it is admitted and when it is held to its word.
The rule that lengthened an open-ended grant with each decoded token is gone, as it was the other way in. Such a session raises its claim 1,024 positions ahead, and gets it if the forecast has room.

## Short sessions took four times `--memory`

The store counted positions, and memory comes in pages of 64. Counting whole pages would cost the main job 6% of its KV cache and make `--cache-positions` mean less than it says.
So a peer sets aside an eighth more memory, and a replica is charged its positions or eight ninths of its pages, whichever is more. From 512 positions on nothing changes.
For a given `--memory` that is 11% fewer positions.

## One false figure stopped a session for good

A peer's `context_ms` of 9e8 went into the predicted time of a token, from there into the session's pace, and from there into every spec. Honest peers dropped such specs in silence,
and were suspected. A tighter limit on the figure would not do, since honest peers differ by a factor of a million. The first token passes every block, so its wait bounds a step, and that is what
the prediction is now held to. Figures in a spec are also clamped to what is valid, and a spec that is not valid is refused.
