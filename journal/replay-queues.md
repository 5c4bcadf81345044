# Quotes that hold when a herd arrives

**Decision.** A repair's spec says how many rows the next hop is about to ask for. A peer counts those in its quotes at once, and serves replays of ordinary length in the order
in which they came. A repair goes elsewhere if it is quoted over 2 s, or [more once it has waited](bugs/w1b-a-herd-s-plans-flip.md). A cold standby is priced like any other new replica.

## The problem

When a rig fails, its forty or more sessions choose within a few hundred ms. Traces of the waits that passed 10 s showed three wrong estimates.

1. All specs arrive before any subscription, and the uplink's queue held only subscriptions. So each member of the herd was quoted an empty queue.
2. Weighted fair queueing lets each shorter replay pass. A long one was quoted 2 s and waited 10.
3. A standby with nothing in it was exempt from the price of crowding, so a herd went to the same few.

## Options

A world of 280 peers in two regions with 800 sessions, made from `herd.toml`, with `real_transport`. A near miss is a wait of over 5 s.

| | seeds | broken promises | near misses | `pace_p99`, ms |
| --- | --- | --- | --- | --- |
| dc66259 | 1, 2, 3, 4 | 0, 0, 0, 1 | 7, 18, 6, 68 | 363, 379, 347, 367 |
| this design | 2, 4, 5, 6 | 0, 0, 0, 0 | 2, 18, 16, 4 | 363, 393, 432, 389 |
| the same after later changes, on other seeds too | 2, 5, 7, 8 | 1, 0, 0, 0 | 54, 26, 0, 16 | 430, 440, 360, 395 |
| with slow start priced three times as high | 2, 5 | 7, 1 | 55, 16 | 449, 437 |

That world is too small and too noisy to tell designs apart: two draws of the planner's noise differ by more than most changes. Its `pace_p99` got worse, not better.

Strict first-come order would lose two things. A warm standby's few rows would wait behind whole replays, and a client with a thousand sessions would shut out one with a single session.
So a replay is charged to its client as a small fixed job, which keeps clients taking turns, and it yields for 1.5 s to jobs that are tiny.

## What failed

- **Announcements without an order.** Each member of a herd counted all the others, so all were refused together, and all came back together. A replica now counts only earlier ones.
- **Doubling the gain that a new plan must bring**, to stop sessions from hopping. It kept them on peers that had since quoted 8 s. The queue at peers that have not been asked is now charged once for a plan, and not for each hop.
- Letting a repair join a queue of 4 s, more noise on the choice of standbys, and a longer gap for repairs on the uplink all made no difference or did harm.

## What is left

The longest waits now come when a rig and its first standby fail together. The second standby was fed by a peer that the user never saw, so it is cut back, and everything is replayed
through one desktop's uplink.
