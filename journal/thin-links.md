# Thin links

**Decision.** A peer learns its uplink from a queue that the packets to *all* machines share (`health/uplink_gauge.rs`), and what it was told is only the most that it believes.
A client keeps a small window of bulk on its way to a thin peer, and waits longer for its answers (`client/shared/thin_links.rs`). A peer that rations a node's questions still takes its rows.

## The problems

Two reports looked alike, and were guessed to have one cause. They had three.

1. **Six peers on uplinks of 1 Mbit/s that believed 1,000** handed TCP a whole prompt at once. Their answers waited behind it for seconds, and callers were told `no_holder`.
2. **In the audit's `taps` world, sessions waited up to 20 s.** Those peers had been told their 0.25 Mbit/s, and the trouble was their *downlink*. A new first hop is sent the session's token ids, at 14 bytes each, which took a second.
   Each of a gateway's sessions sent them at the whole speed of that link, and the next question waited behind them all. The peer missed its deadline, so the sessions opened replicas on the other, which missed its own.
   Gateways suspected a peer 231 times in three runs with nine faults.
3. **With that mended, a simulated likeness still waited 15 s** on one seed of eight. On such a link a gateway's honest polls pass a stranger's share of the answers. The peer then dropped all its messages, tokens too,
   which caused more polls.

## Learning an uplink

Four times a second the driver asks Linux what each connection that is in use has had acknowledged, and how much longer than its shortest round trip that took.

| what the reports show | the estimate |
| --- | --- |
| for a second, every machine's packets queue for over 60 ms, on at least two, and the link is given more than it carries | falls to nine tenths of the most that was carried. Bulk pauses until the queue has gone |
| the link is full, and some machine's packets meet no queue | rises by a fifth in 10 s near a rate at which it has jammed twice, and [otherwise tenfold in about 2 s](bugs/peer-a-delay-passes-for-a-thin-uplink.md) |
| nothing | doubles in five minutes |

When a jam begins the peer pings the two peers that it watches anyway. So readers that are slow, however many, cannot lower the estimate: those two answer promptly.
Bulk is handed over in pieces no larger than what one report has ever counted, so a wrong estimate no longer puts a whole prompt before an answer.

| six processes on links of 1 Mbit/s with 200 ms of buffer, SmolLM2-135M, three callers for 60 s, one run each | tokens | `no_holder` notices | longest wait, s |
| --- | --- | --- | --- |
| before | 450 | 5 | 13.4 |
| before, with `--bandwidth 0.9` | 1,100 | 0 | 0.4 |
| the first estimate alone | 1,100 | 0 | 1.0 |
| **the final one, with the client's window and patience** | 1,150 | 0 | 0.8 |

Two more runs of it had no such notice, and longest waits of 0.7 and 2.6 s.

| `thin-uplinks.toml`, simulated, seeds 21 to 28 | tokens a second: told / not told | mean `pause_p99`, s |
| --- | --- | --- |
| 1 Mbit/s | 16.4 / 13.6 | 0.2 / 2.4 |
| 5 Mbit/s | 32.5 / 29.3 | 0.2 / 0.8 |
| 20 Mbit/s | 35.4 / 34.9 | 0.2 / 0.3 |

At 1 Mbit/s each side refused one session, and the longest `pause_p99` was 7.1 s. No other promise was broken. The simulator reports deliveries only to peers with a `told_up_mbit`, which spares the others' CPU.
With reports to all peers, no estimate fell in one run each of the small `overload` and a shortened `lossy`.

## Not making a thin peer look dead

| `thin-first-hops.toml`, simulated, seeds 21 to 36, each row adding to the last | waits over 10 s | `pause_p99`, s: mean / worst | tokens a second |
| --- | --- | --- | --- |
| before | 65 | 15.6 / 30.1 | 40.6 |
| the window, and patience for 32 kB | 0 | 2.3 / 9.1 | 50.0 |
| **rows have their own ration** | 0 | 1.2 / 4.4 | 50.3 |

The window and the patience were not measured apart. Both begin where 32 kB take over 60 ms, under 4.4 Mbit/s.
As processes, `taps` on seeds 1209, 1311 and 1312 went from ten waits of over 10 s and two false `no_holder` to none, and its longest wait from 13.2 to 3.8 s. Peers were suspected 15 times.
Those runs had the second row, and shorter turns for the streams under `--bandwidth`: one of 8 kB had held up all others for 260 ms. The final design held on two fresh seeds, 1401 and 1402. All these runs were short of CPU.

## What failed

| tried | result |
| --- | --- |
| any one connection without a queue disproves a jam | learning took 2 to 7 s. A connection that is made during a jam takes the queue for its shortest round trip |
| each jam takes a tenth off the estimate | it sank to 0.54 of the link while one long queue drained |
| rising tenfold in 12 s | a jam every 7 s. With the row above, 77% of the told peers' tokens against 84% |

Two designs were only thought through. Backpressure alone cannot tell a thin uplink from two slow readers or lossy paths. A slow start of the estimate would delay every new peer's first prompt, and TCP's buffers would fill all the same.

## What is left

- **A peer still looks dead while it first learns.** TCP's buffers hold 96 kB for each reader. At 1 Mbit/s the gateway suspected peers 18 times in a run, and where that was traced, all in the first 10 s.
- A router with fair queues or a very short buffer shows no common queue, so nothing is learnt behind it. Nor is anything on Windows or macOS, or of a downlink, or of a client's link.
- In `cold:1209` a follow-up whose peer was lost between two turns still waits 14.5 s for its first token, as before. Not traced.
- `thin-uplinks.toml` fills its links, and about one run in ten refuses a session, whether or not its peers are told. So its test fails with `REDRAW=4`, where they are told.
- Rows that a client passes on over a bridge are outside the window.
