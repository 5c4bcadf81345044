# Failover under load

**Decision.** Most long pauses came from five wrong estimates, and each was corrected where it was made. What remains is lack of
bandwidth: a region with two or three holders of a block cannot refill its standbys before the next failure.

| the wrong estimate | how it showed | now | before → after |
| --- | --- | --- | --- |
| An uplink carries its nominal speed in messages. | With `real_transport`, a link that its node kept 97% full was over 100% with packet headers, and queued for seconds. | A message is charged 100 bytes and a twelfth on top. | *herd*: pace 655 / 1,601 ms and 15 broken promises → 325 / 369 and none |
| An answer takes a round trip. | Behind saved inputs on a cold TCP connection it takes four or five. Live peers were suspected, and each failover brought more such bulk. | Deadlines allow for slow start on connections with bulk. The client does not begin to save a boundary whose standby is about to be replaced. | *herd*: 34 to 132 false suspicions in 20 s → 2 to 13 |
| Standbys need only a quarter of a downlink. | They took a minute to fill in `two-sites.toml`, so the next failure found them half empty. | They take what steps and repairs leave. A peer whose downlink has 4 s of them queued refuses more. | `two-sites.toml`, seeds 1 to 8, both transports: 57 broken promises → 35 |
| The whole swarm's holders of a block count, wherever they are. | Regions had 2 or 3 holders of some blocks and 7 of others, so one failure struck half of a region's sessions. | Beyond four holders the region decides. Seams are laid from both ends of the model. | with the refusal above, seeds 1, 4, 5 and 7 on ideal links: 34 → 1 |
| A holder that has not been asked is idle. | In a herd each session opened ten or twenty replays, which shared the same uplinks. | It is taken to have nine tenths of the longest queue quoted so far, and a queue that was announced is not being stuck. | *thin*: pauses over 5 s in three runs, 208 → 146 |

Each cell is a single simulation for each seed, made while other changes landed, and these seeds were used for tuning. [gate.md](gate.md) has the final scores.
Three small worlds stood in for the large ones. Each is `lanternfish.toml` with these changes:

| | peers | sessions | faults, beside churn |
| --- | --- | --- | --- |
| *one* | 33 rigs, 132 desktops and 55 laptops in one region of 22 ms | 720 | the busiest vanishes |
| *herd* | the same, with `real_transport` | 720 | the 4 busiest vanish, and a minute later 22 others crash |
| *thin* | 18, 72 and 30 in two regions, freezing twice as often | 340 | the busiest freezes for 20 s, every 35 s |

`--log relay_lab=debug,relay_protocol::client::pipeline=trace` prints each break of a route with the state of its standbys, and each plan that follows.

## Why `pause_p99` stays over 2 s

A session of the main job meets 2.2 faults, so `pause_p99` is the worst failover in 220. A warm failover takes 0.6 to 1.1 s: the token's
own 0.3 s, a poll, its deadline, and the switch. But in *one*, 12 to 14% of failovers found no standby, or one that had yet to report that it was full. The session was young, or had just changed
its route, or the standby's peer had failed in the last few seconds. A few more found their standby dead. So `pause_p99` is the time of a cold replay
in a herd, 2 to 4 s. Reaching 1.5 s would probably take a second standby for every hop, which is another 270 KB a token, and more KV cache than the desktops have.

## What still takes over 10 s

The waits that were traced in `herd.toml` (seed 5) and `liars.toml` (seed 2, with `real_transport`) have one shape. A peer and some of its standbys fail together.
The replacement then gets no row for 5 to 9 s, while its source, often a desktop that has just taken over as a standby, sends other sessions' replays first.
The client has no saved inputs there, since a standby covered that hop. Two things have not been tried: admitting a standby only if its uplink could
feed the replays that its takeover may bring, and saving the boundaries behind such peers at the client.

`liars.toml` with `real_transport` broke 0, 0 and 1 promises on seeds 1 to 3 at 4600bb0; 0, 0 and 33 at about 0c7a064; and 0, 5 and 9 at about 5f06fa6.
Its `pace_p99` fell by 20 to 45 ms meanwhile. So the changes above may have bought pace with longer worst pauses there. Three seeds cannot tell.

## Two losses in a row

`two-sites.toml` with `real_transport` still breaks promises on seed 5. The peer that holds most standbys of blocks 72 to 80 leaves, and 2 s later the one that serves 55 sessions there freezes. About 40 standbys are cold, with
450 rows of 16 KB each, and only two uplinks of 100 Mbit/s have those rows. Beside their steps that takes them about 17 s. Recomputing the hop before, elsewhere, brought the waits down to 10 to 14 s.
The clients' links are idle meanwhile, but they had saved nothing, since the hop had a standby. Saving always would add half to every uplink's load.

## When 10 s is impossible

In `two-sites.toml` a peer sends or receives 700 rows a second. Suppose that two of a region's three holders of a block freeze within 20 s, as
happened on seed 7. Its 100 sessions have 600 rows each, and the 6 holders that are left in the world need 14 s to receive them, if they do nothing else.
Only more even placement helps, and it makes this rarer, not impossible.

## The slowest sessions migrate first

A migration's cost was weighed alike for all sessions, and a gain under 8% of the whole token was ignored. Now a session's pace counts twice as much
for each 4% by which it is slower than the swarm's, and the least gain follows the number of blocks that change hands.

| *one*, seeds 2 and 3; pace p50 / p99, ms | | |
| --- | --- | --- |
| all alike, and 8% | 294 / 338 | 288 / 323 |
| **the slowest count up to four times** | 295 / 320 | 290 / 311 |
| and each hop's distance counts 1.5 times (1.3 is used, to keep sessions out of a region whose peers are 40 ms apart) | 298 / 321 | 290 / 315 |
| and standbys avoid busy peers four times as much | 293 / 321 | 286 / 312 |
| with the old seams | 293 / 315 | 294 / 321 |

A token of the main job makes 10 hops, and each costs 11.7 ms of distance, 1.6 of uplink, 5.2 of waiting and 11.8 of compute. Chains of nine hops, nearly
all on rigs, take 280 ms, but rigs hold only 70 of a mean session's 96 blocks. Without any standbys, waiting and compute fell by only 9 ms.

## What failed, and the wrong guesses

| guess | what happened |
| --- | --- |
| Rigs are short of CPU in a herd, and so miss deadlines. | No peer was late. It was the packet headers. |
| A wait that a peer has announced is never being stuck. | A liar held a session for ever. The allowance now ends at 4 s. |
| A repair should drop its replay as soon as it starts another. | *thin*: 238 pauses over 5 s, against 146. It loses its place in the queue. |
| Standbys should avoid sources whose uplinks are full. | *thin*: 198 against 159. There is seldom another source. |
| A failover should weigh its pause against 12 tokens' pace. | It passed over warm standbys for a faster peer that everybody else chose too. It is now 4. |
| A queue on a peer is a reason to leave it. | Hoarders' claims made hundreds of sessions migrate, and thousands of standbys. A session that stays adds nothing to the queue. |
