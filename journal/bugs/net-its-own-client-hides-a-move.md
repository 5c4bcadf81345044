# A call from its own client hid from a peer that it could no longer be dialed

**Status:** fixed

**How it showed.** `a_peer_that_moves_behind_a_router_takes_a_relay` in `tests/test_nat.py` failed in CI, with a pause of 21 s. Run again, it paused for about 13 s on most runs, and for 21 s on one in eight. So it did at 2de5243.

**Cause.** A peer does not believe a prober that cannot reach it if anybody has called since the probes began. `relay serve` has a client of its own, which dials the peer on loopback now and then. Each such call
cost a round of probes, which is 8 s.

**Fix.** Only a direct call from another machine counts (`net/src/reach/address_watch.rs`). The pause was then 5.5 to 6.1 s on 16 of 16 runs.

**Test.** `a_call_from_its_own_machine_does_not_outweigh_a_prober_that_cannot_reach_a_peer` in that file, and the test above, whose limit is unchanged.

**Attacked.** Independently. Its unit test fails without the fix. [A call from another machine in the same home](net-a-neighbour-hides-a-move.md) hid a move in the same way, which is fixed.

**Cost.** A peer that only its own machine calls may probe every 30 s while its connections break.
