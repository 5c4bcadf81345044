# Witnesses and spares avoid the busiest peers

**Decision.** A verified session's new witness costs 0.1 ms more for each block and each session that has a hop on its peer. Its spares are drawn with weights that fall as the square of ten plus those sessions.
That leaves 30% to 60% of the long waits after the loss of two fast peers in a small world. It gains nothing that one run can show in the main job, and [the bug stays open](bugs/verifying-a-herd-loses-two-of-three-replicas.md).
Unverified sessions choose as before.

## The problem

`herd-defaults` broke 12 promises on seed 1 and 19 on seed 2, and [one of three runs as processes](defaults-as-processes.md) broke 77. All figures below are simulated, with the real transport and drafts unless they say otherwise.

On seed 2, two of the three peers that vanish are rigs with blocks 84..96.

1. **All three replicas go to the fastest peers.** A witness was priced much as a hop is, and a spare drawn by its speed. The third rig with those blocks had 69 hops, 54 witnesses and 59 spares.
2. **A session that loses two needs a whole replay.** Its spare becomes the hop within a second. But no token is confirmed until a new witness has computed the history.
3. **That replay has two parts,** since only a rig holds all those blocks. The rows between the parts exist only on desktops and laptops, which have just taken on the herd's steps as well.
4. **Those uplinks are the limit.** Two seconds after the loss their queues were 5 to 21 s on desktops, and up to 37 s on laptops. In the small world below, the desktops around the hole sent for 82% to 91% of the next 16 s,
   and about half of that was histories. The rigs had sent most of theirs after 8 s.

The cheapest world that shows it is `herd-defaults` with 36 blocks, 10 rigs, 39 desktops, 16 laptops and a round trip of 70 ms. A run takes a minute of CPU. Three of six seeds broke 17 to 46 promises.
It is harsher than `herd-defaults`: many of its uplinks are over 90% busy before the loss.

## After the loss, nothing helps

Each run was forked a second before the loss, so that every design met the same swarm. The cells count the sessions that waited over 10 s. None was kept.

| tried | seed 1 | seed 5 |
| --- | --- | --- |
| nothing | 26 | 44 |
| **a**: a witness that lacks a history keeps its source, and so its place in that queue | 28 | 41 |
| **b**: a witness that has been granted is not hedged for its quote | 34 | 42 |
| **c**: current spares' rows give way to a long queue of repairs | 25 | 40 |
| a witness that lacks a history may read one that is itself catching up | 23 | 36 |
| a and b | 28 | 38 |
| a, b and c | 27 | 34 |

## Before the loss

Which peers are the busiest changes with any design, and decides a run. So the victims were fixed: each of three seeds was forked four times, and lost two rigs that are neighbours by their blocks.
The cells count sessions by their longest wait, summed over those twelve losses.

| seeds 1 to 3, on which this was chosen | over 2.5 s | over 5 s | over 10 s | pace p50, ms | kB a token |
| --- | --- | --- | --- | --- | --- |
| nothing | 814 | 431 | 45 | 157 | 328 |
| witnesses avoid busy peers | 633 | 302 | 47 | 152 | 328 |
| spares avoid them | 725 | 321 | 52 | 155 | 328 |
| **both** | 469 | 168 | 26 | 151 | 330 |
| both, and a witness may read one that is catching up | 666 | 261 | 30 | 150 | 330 |

| seeds 11 to 13, which are fresh | over 2.5 s | over 5 s | over 10 s | pace p50, ms | kB a token |
| --- | --- | --- | --- | --- | --- |
| nothing | 413 | 180 | 49 | 151 | 305 |
| **both** | 246 | 86 | 15 | 145 | 310 |

Neither half mends a wait of over 10 s by itself, probably as the room that one leaves on a rig draws the other. Only the first value of each constant was tried.

In `verified-herd.toml`, the tests' world, eight seeds had 1 to 9 long waits each before, and none after. Of 18 runs on six draws, one had a wait of 10.9 s.

## Larger worlds

Each pair is one run of each, and its victims differ. Rows with a star also have a change to witnesses that are leaving.

| before → after | broken promises | pace p50 / p99, ms | pause p99, s | first token p99, s |
| --- | --- | --- | --- | --- |
| `herd-defaults`, seed 1 * | 12 → 8 | 210 / 245 → 212 / 243 | 10.2 → 12.8 | 21.0 → 15.1 |
| seed 2 | 19, on an earlier build → 0 | → 178 / 202 | → 4.3 | → 7.8 |
| seed 3 | 0 → 1 | 198 / 215 → 199 / 213 | 4.2 → 7.8 | 11.6 → 16.8 |
| a third of the main job, shortened and without drafts, seed 9911 | 1 → 0 | 366 / 472 → 335 / 431 | 4.1 → 3.1 | 14.1 → 10.7 |
| seed 9912 | 0 → 2 | 394 / 1,638 → 382 / 808 | 4.3 → 9.2 | 16.7 → 16.9 |
| seed 9913 | 0 → 0 | 367 / 543 → 354 / 493 | 3.1 → 4.5 | 13.8 → 17.8 |
| `lanternfish-defaults`, seed 1 * | 2 → 3 | 242 / 288 → 235 / 294 | 5.0 → 5.2 | 20.0 → 20.6 |
| `agents-defaults`, seed 1 * | 14 → 12 | 105 / 407 → 105 / 337 | 17.3 → 14.7 | 118 → 80 |
| `chats-defaults`, seed 1 * | 0 → 0 | 164 / 248 → 159 / 238 | 4.1 → 4.2 | 7.3 → 7.4 |
| `liars`, seed 1 * | 0 → 0 | 261 / 303 → 252 / 292 | 3.3 → 4.6 | 6.5 → 6.4 |

The median pace is about 3% better in most, probably since the rigs have fewer rows to compute. The pauses are better in two of nine pairs and worse in seven, five of those by over a second. Single runs cannot tell that from chance,
but it may be a cost: more witnesses now depend on thin uplinks. The main job still misses its targets of 4.5 s and 12 s.

## Wrong guesses

- **That hedges make the queues.** They do add to them, but without them as many sessions waited.
- **That witnesses' replays are ordered behind other work.** They go as repairs. What passes them is steps, and the rows that keep spares current, which were about 5% of those links after the loss.
- **That moving only the witnesses was the cure.** Its first runs took seeds with 27, 17 and 46 broken promises to 0, 4 and 0. It then took a clean seed to 27. Other peers had become the busiest.

## What is left

- A peer's count of sessions is its own word. One that claims none now draws four times the spares of a like peer with ten. No liar was run that does so.
- The second part's inputs have no source with a wide uplink. Clients' uplinks are idle, but they save a boundary only for a hop without spares.
- The 77 broken promises as processes were not reproduced, so that they had this cause is a guess. With this change [that seed broke 270](defaults-as-processes.md), in one run, and its sessions were told `capacity`.
