# Bridges

**Problem.** When two neighbours of a chain cannot reach each other, the client carries their rows. It did so through its saved inputs, which are a log from row 0. So a bridge first fetched the whole session,
and then sent it to a hop that lacked one row ([P9p](bugs/p9p-a-bridge-sends-all-rows-again.md), [P9h4](bugs/p9h4-a-cut-under-long-sessions.md)). Being dear, it was put off until long after the source had been blamed,
and each hedge began the silence and the log anew ([P9c](bugs/p9c-cut-between-peers.md), [P9h2](bugs/p9h2-a-cut-between-very-distant-peers.md), [P9f](bugs/p9f-many-bridges.md)).

## Options

- **Keep the log, and skip the rows that the hop has** (c586f497). That mends the client's uplink, but the log is still fetched.
- **A log that begins in the middle.** The client cannot cut a message in two without the running hash before it, which the source would have to send.
- **No log.** The client passes each message on as it came, and the hop checks it by its own running hash. This was chosen. It also keeps invariant 4 simply: a hop gets exactly what its source would have sent it.

## What each step gained

Simulated. The first columns are `roomy.toml` with a cut between the first two hops, as in the tests of `simulation/notices.rs`: the longest wait of seeds 1 to 20, in s. The last are seeds 0 to 3,999 of
`a_session_whose_peers_reach_only_its_client_goes_on_within_ten_seconds`. Each row adds to the one before.

| | 20 ms | 150 ms | 400 ms | long sessions | thin uplink | worlds over 10 s | waits of 5 to 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before, from the bugs' pages | 4.9 | 8.9 | 11.6 | over 17 | 14 | 14 | |
| no log, up once the link counts as cut, and none of P9c's rules | 5.8 | 6.0 | 6.7 | 15.8 | 1.6 | 8 | 284 |
| a bridge before any blame | 0.5 | 2.7 | 5.3 | 6.3 | 0.4 | 10 | 93 |
| confirmations cross a bridge | | | | | | 0 | 25 |
| across a cut, a hop that has missed an answer gets 0.5 s | 0.5 | 2.7 | 5.3 | 5.2 | 0.4 | 0 | 20 |
| 1.5 s, from the verifier too; an early bridge only if the client has heard its source | 0.5 | 2.7 | 5.3 | 6.3 | 0.4 | 0 | 11 |

Of the fresh worlds 100,000 to 119,999, none has a wait of 10 s. 39 waits are over 5 s, and the longest is under 9.

**The wrong guess** was that sending all rows again was the cause of P9f. Without that, 8 worlds still failed. In some, the route swung between two warm sources, each time before a bridge was due. In the others a link to the
client was held up for a moment. The session then failed over, and the next hop needed a confirmation that could not cross the cut. So every replica was cut back, and the rows that followed held up more links.

An early bridge needs the client to have heard the source since the silence began. Otherwise a source that has died could pass for a cut, which would put its failover off.

**Removed:** silences that add up over a wait's routes (`hop_silence.rs`), credit for rows that have reached the client, the rule that no hedge replaces a bridge that is making progress and its exception for long replays,
bridges outside the route, and the cut back whenever a bridged hop awaited a confirmation.

**Cost.** If a bridge begins beyond the end of the client's saved inputs, no more are saved until it ends.

## The pipeline's four memories of failed peers

They were not merged. Each answers another question, by another key, and fades by another rule. Three were switched off in turn, and each is needed:

| memory | key | without it |
| --- | --- | --- |
| `cut_links` | a pair of peers | 2 of the first 1,500 parted worlds wait over 10 s, for none |
| `tries` | a machine or an address | 6 of the 7 tests of crowds fail |
| `holdups` | a peer, with a half-life | a last hop that withholds its outputs holds a token up for over 10 s, first on seed 647 |
| `refusals` | a peer and blocks, until a time | not tried: a session would ask a full peer again at once |

## Remembering every cut link

When one bridge goes up, so do those of the route's other silent links, but at first only that one was remembered as cut. A verified session might then not know that it lies across a cut, and start both sides anew for one late answer.
With other draws that made world 79 wait over 10 s. Remembering them all (in `bridge_silent_links`) mended it, and took the waits of over 4 s in the first 10,000 worlds from 59 to 32, or to 38 in a redraw.
That was measured together with [keeping a newcomer's chain](bugs/admission-a-late-answer-passes-for-a-hole.md), and has [since landed by itself](bugs/net-only-the-first-cut-link-is-remembered.md).
