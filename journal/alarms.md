# Alarms, and the tail of the main job's pauses

**Decision.** A peer asks a source that has become quiet, and tells its readers' clients if no answer comes. Each client then asks for itself.
Three estimates that made a far client's deadlines too long were corrected, and a standby on a peer that has slowed down is replaced. Replays are not striped.

## What the slowest pauses were made of

The main job, simulated with the real transport on seed 1, at affa3736: `pause_p99` was 2.9 s, and 667 waits of the whole run took over 1.5 s.
Each was classed by the client's log of its break (`--log relay_lab=debug,relay_protocol::client=debug`).

| the standby, by its last status | waits | mean, s | of which until the break was known, s |
| --- | --- | --- | --- |
| warm | 368 | 1.84 | 0.94 |
| had its inputs, and had not computed them all | 113 | 2.36 | 0.72 |
| still filling | 65 | 2.17 | 0.85 |
| warm, and another was opened after all | 39 | 2.06 | 0.82 |
| none, as the session was very short | 30 | 2.66 | 1.30 |
| silent too | 15 | 1.97 | 0.85 |
| no break: a slow peer, or a freeze that ended | 37 | 1.89 | |

**The wrong guess was that the tail is replays.** Since taps and copies, most long waits have a warm standby. In 572 of the 667 the lost peer was in another region than its client,
which took 0.8 to 1.0 s on average to miss it, and up to 3.3 s. Three estimates were wrong:

1. A deadline allows four more round trips where bulk may be ahead of the answer. That lasted for 10 s after the client had stopped saving a hop's outputs.
2. Those round trips were the mean of all answers, which includes the same waits, and the first dial.
3. The first guess of a round trip is half of a dial. A client seldom asks, so that took a minute to fade.

Four of the twelve worst pauses of scored sessions followed one freeze. The two that were traced had the same standby peer, which was several times slower than usual.
A standby that kept up was never replaced for that.

## The least that a repair can take

With a token of 0.3 s, a round trip *R* to the client and *r* = 22 ms between peers, a warm failover pauses for the token, a neighbour's notice and question (0.15 s), its alarm (*R*/2),
the client's own question (*R* and 0.1 s of slack), the new spec (*R*/2), and a dial between the new neighbours (3*r*). That is **0.66 s for a near client, and 1.06 s at 220 ms**.
A replay of 600 rows adds 0.8 s from a desktop, and a cold copy 0.24 s of compute, before any queue. A session meets 2.2 faults, so a `pause_p99` of 1.5 s needs all but one failover in 220
to be warm, and a far client's to lose less than 0.45 s to anything else. About one break in seven still finds no warm standby.

## What each part gains

*Far* is the main job with a sixth of its peers, all in one region, clients in all four, 160 sessions of 150 to 400 tokens, freezes every 500 s and slow spells every 1,500 s, for 100 s.
Counts are totals over seeds 1 and 2, simulated with the real transport. These seeds were used for tuning. The counts are lumpy, since one fault strikes a herd: two redraws of seed 1 with alarms had 31 and 64 waits over 2 s.
*Brief* counts the suspects that answered within a second.

| design | waits over 1 / 1.5 / 2 s | brief | messages a token | kB a token |
| --- | --- | --- | --- | --- |
| `--strategy alarms=false`, old deadlines | 452 / 188 / 92 | 68 | 36.5 | 867 |
| alarms of sources | 280 / 132 / 67 | 60 | 36.0 | 877 |
| alarms of sources and readers | 291 / 144 / 88 | 56 | 36.5 | 867 |
| those, and slowed standbys are replaced | 319 / 140 / 90 | 53 | 36.9 | 872 |
| those alarms, and estimate 1 | 309 / 116 / 51 | 56 | 36.5 | 874 |
| those alarms, and estimate 2 | 319 / 110 / 60 | 70 | 36.4 | 869 |
| those alarms, and estimate 3 | 263 / 126 / 66 | 72 | 36.3 | 872 |
| **all** | 266 / 117 / 36 | 97 | 36.7 | 879 |

Alarms take a third off the waits of over a second, and the deadlines most of those over two. Shorter deadlines cost more brief suspicions, though sessions had no more routes (2,473 against 2,563).
Alarms of readers and the replacing of slowed standbys show no gain beyond the noise here. They stay for the cases in the trace, and cost nothing until a peer fails.

With near clients (a sixth of the main job in one region, seeds 1 and 2), alarms of sources alone took `pause_p50` from 873 and 591 ms to 703 and 539, and the waits of over a second from 162 to 103.
On seed 1 a warm failover's break was known after 0.29 s, not 0.46. Waits of over 2 s rose from 29 to 52, most of them in one herd whose standby had been slowed. Peers asked about one question a second each, and messages rose by 0.4%.

## Other worlds

Seeds from 11 on, which were not used for tuning, with the real transport. Each cell is without → with all of this. Counts are totals, and the rest are means.

| world | broken | waits over 1 / 2 / 5 / 10 s | brief | messages a token | kB a token |
| --- | --- | --- | --- | --- | --- |
| the small `chats` of [copies](copies.md), 6 seeds | 6 → 6 | 5,256 / 1,090 / 72 / 1 → 4,912 / 1,126 / 108 / 1 | 320 → 458 | 15.7 → 16.3 | 484 → 499 |
| its small `overload`, 2 seeds | 0 → 0 | 2,006 / 266 / 7 / 0 → 1,525 / 308 / 12 / 0 | 32 → 43 | 15.1 → 15.5 | 261 → 260 |
| `two-sites`, 2 seeds | 1 → 1 | 276 / 36 / 14 / 2 → 150 / 43 / 14 / 2 | 636 → 955 | 29.8 → 30.2 | 576 → 585 |
| `lossy`, 2 seeds | 0 → 0 | 62 / 11 / 2 / 0 → 45 / 9 / 0 / 0 | 972 → 1,229 | 26.7 → 26.4 | 1,666 → 1,651 |

**Full swarms gain nothing in their tail, and may lose.** Their long waits are cold and filling copies, and those of over 5 s rose on four of the six seeds of `chats`. With alarms alone they were 72 again (and 5,077, 1,216 and 0 over 1, 2 and 10 s, with 345 brief suspicions), so if it is not chance it comes from the deadlines or from replacing slowed standbys.
Brief suspicions rose by a quarter to a half. All these runs had a first form of estimate 3, which took excused time off the first answer and so could set a shorter deadline than today's.

Peers that forge taps, copies or alarms gave no verified session a wrong token, in 400 seeds of `relay lab fuzz --forge` each. Forged copies left two sessions [stuck](bugs/k18-a-standby-overstates-its-rows.md), which has been mended, and no other seed failed.

## Options

| option | outcome |
| --- | --- |
| An alarm makes its subject a suspect. | It would save a round trip, and let any reader move a session at will. Not built. |
| A source is quiet after a multiple of its mean gap. | Rows come in bursts, from batches and from drafts. The longest recent gap needs no model of that. |
| Alarms replace the watch that each replica keeps on its source. | They do not, so it stays. It acts only where the client is over two tokens' time away, and there it ends the wait for the client's own question. Without it, a client 400 ms away switched 652 ms after its last token, where `the_next_peer_warns_a_far_client_sooner_than_it_could_ask` requires under 400. So there a neighbour's word still counts. |
| Sources ask their copies whether they are there. | One question in 2 s for each pair of peers would add about a tenth to all messages, by estimate. Gossip knows within about 3 s, for nothing. |
| Replays are spread over several senders and receivers. | Standbys that were filling or silent were 12% of the long waits. Not built. |

## What is left

- **The target of 1.5 s is not shown.** The main job was not simulated at full size with these changes.
- A gateway that saves any session's rows from a far peer still gives that peer four more round trips, so it takes about 1.5 s to miss it. Sending the client its copies a row at a time would need only one.
- A standby in another region than its neighbours is dialed only after the loss.
