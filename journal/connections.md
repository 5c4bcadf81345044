# Hanging up on peers that were only tried

**Decision.** A client closes a connection 15 s after a `Ping` or a `Close` that retains nothing, unless more passes. Any other connection still lingers for 60 s.

## The problem

Among 7,000 simulated peers the median one kept 624 connections, and the busiest 1,956. To see whose, connections were sorted by the last request that had passed on them, just after the warm-up, at 9672bea3:

| | all | clients with a replica | clients that had closed one | clients that had pinged | peers |
| --- | --- | --- | --- | --- | --- |
| 700 peers, the middle fifth | 415 | 62 | 224 | 49 | 52 |
| 700 peers, the busiest twentieth | 919 | 139 | 531 | 175 | 77 |
| 2,100 peers, the middle fifth | 197 | 60 | 57 | 9 | 57 |
| 2,100 peers, the busiest twentieth | 533 | 139 | 233 | 79 | 83 |

So what is in use does not grow with the swarm. The rest is left by newcomers that try many peers while all sessions start, and nine in ten of those had been idle for over 30 s.
**The wrong guess** was that the swarm's size is the cause: the smaller swarm has more.

## The choice

A client that still has a replica on the peer renews it every 10 s, so 15 s closes nothing in use. A finished session retains its replicas, and so keeps its connections for a next turn.
Connections between peers are as they were, since a subscription can be quiet for longer.

`relay lab run scenarios/lanternfish.toml --simulate --set network.real_transport=true --set measure_s=30 --set tail_s=0 --set 'events=[]'`, one run each. Pairs are the median and the most.

| | a peer's connections | a client's | `pace_p50`, ms | `first_token_p50`, ms |
| --- | --- | --- | --- | --- |
| b8e5c67f, where a newcomer keeps its first chain | 266 / 1,079 | 97 / 473 | 309 | 1,790 |
| **with this**, and with [gathering standbys](cold-memory.md#tried-and-left-out) | **144 / 406** | 29 / 422 | 307 | 1,624 |

## What is left

- The census begins 30 s after the last session has been opened. While they are being opened a peer has more, which was not counted.
- A client that returns to such a peer after 15 to 60 s must dial again. Handshakes were not counted.
- These runs do not include 7,000 peers.
