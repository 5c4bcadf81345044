# K10. In the simulator, far connections were slow for seconds after a short cut

**Status:** fixed

**How it showed.** In the simulator with the real transport, a cut of 5 s took 3.6 to 5.3 s to heal, where longer ones take under 3.

**Cause.** Connections outlive a cut of under 8 s, and come out of it with full buffers, a congestion window of one segment, and a low threshold, beyond which the window grows
by about one segment a round trip. The 512 KB that a ring has run ahead then take seconds across an ocean. A new connection doubles its window.

**Fix.** A node is [dialed beside a silent connection](net-a-client-s-router-is-renumbered.md). From a round trip of 100 ms on, the new connection takes over even if the old one has come back.
The simulator does the same, with the same settings. On seeds 201 to 220 the cut now heals in 1.9 to 2.3 s. Each row adds to the one before:

| | a cut of 5 s healed in |
| --- | --- |
| keep whichever answers first | 3.5 to 4.4 s, on 4 seeds: the old one nearly always does |
| always take the new one | 2.2 to 3.5 s, on 12 |
| dial again as soon as the old one is back, and repeat the latest ping | 2.0 to 2.8 s on 30 of 32, but 6 s on two. The client took a peer that it had just gone back to for failed again, and closed its replicas |
| do not tell a client of that loss | 2.0 to 3.1 s, on 40. Lost specs waited for the next poll |
| **repeat all questions since the dial began** | **1.8 to 2.9 s**, on 40 |

**Test.** `a_short_cut_of_real_connections_costs_its_own_length_and_three_seconds` in `crates/lab/tests/simulation/cuts.rs`. That a far connection gives way although it is back has a test only in the simulator.
The test was an expected failure. Its move was reviewed independently: it keeps its ten seeds, its cut and its 3 s.

**Attacked.** Independently, in the simulator, with other cuts on seeds 301 to 306, before and after. None broke a promise. With a round trip of 90 ms nothing changed, and the rest were all better:
cuts of 3 and 7 s, a one-way cut and free peers heal in 2.0 to 2.7 s, from 3.8 to 5.6. Over 3 s are still a round trip of 400 ms (3.0 to 3.9, from 7.0 to 9.0), 0.3% of loss (2.5 to 5.1, from 4.9 to 6.1),
and a cut of 1.5 s (3.2 to 4.3, from 3.8 to 5.4). The later build had fixes of admission and notices too.
**Real sockets have not shown the gain**, so [K10 stays open](k10-real-cuts.md) for them. Those runs also showed that two peers which dialed beside at once could end each
other's new connection. A connection that is under a second old now stays: `two_peers_that_dial_beside_at_once_do_not_end_each_other_s_new_connection` in `crates/net/src/wire/silent.rs`.

**Cost.** A break of over a second, as on Wi-Fi, now costs each far connection a handshake and the rows that were under way, which are sent again. On real sockets that carry little, sessions resume
about 0.8 s later than before after a cut of 5 s. [Shorter cuts](k10-real-cuts.md) are not mended.
