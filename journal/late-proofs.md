# A late client proves a hole by a control

**Decision.** A client that is short of CPU counts a missed dial towards a hole only once a later dial has been answered, and dials a holder of other blocks for that purpose. It counts no silence at all while it
is still reading answers to older questions. Whom it asks is unchanged: only the verdict is held back (`client/coverage/own_lateness.rs`).

## The problem

The main job as processes gave [false notices](bugs/notices-a-late-client-took-its-own-dials-for-a-hole.md) after a loss, in two runs of six. To have them at will, a smaller copy was run as processes on four shared cores: 100 peers, 24 blocks,
130 sessions, and the three busiest peers vanishing. For the next 9 s the two client processes were stopped and continued, so that they ran for 4 to 12 ms in every 120 to 400.

A dump of the client's state at each of 47 false notices showed two ways in. In 33, most of the holders owed an answer that was not yet due, and `stop_waiting` had counted them as missed. In 14, sixteen had
missed their deadlines. In the dumps that were read whole, the newest question that had been answered was 3 to 12 s old.

## Options

| | false notices in those runs | new failures of `fuzz --late` |
| --- | --- | --- |
| as it was | 23, 18, 18, 4, 3, 2, 0 | |
| no `stop_waiting` | not run | seeds 31 and 1461 of 3,600 |
| `stop_waiting` only for a question that a later one has passed, with no control | 0, 0, 0 | none of 600. With a like rule for suspects, 1461 |
| **that, with a control, and for every miss** | 0 in twelve runs | seed 3122 of 3,600, by 24 ms: its only control had vanished too |
| the same, where a dial that began at the same instant counts as later | 1, 0, 0, 0 | none of 600, nor 3122 |

Long waits were as many with the rule as without: 59, 59 and 31 against 60, 59 and 37, in runs that took turns.

The third row is not enough. A scripted client that is 150 ms late, and whose dials take 2.4 s, still reported a hole, because its dials became suspects by their own deadlines.

With scripted peers and timers 20 to 250 ms late, the chosen rule tells a true hole after:

| a dial takes, s | up to 0.8 | 1.6 | 2.4 | 4 |
| --- | --- | --- | --- | --- |
| told after, s | 3.5 to 4.4 | 3.9 to 5.1 | 4.4 to 5.6 | 5.9 to 7.2 |

Where no peer could be a control, since all others are connected or silent too, the deadlines that allow for late timers decide, as before. Otherwise a late client that is cut off from everyone could never say so.

## What failed

- **Holding back the roll call too.** If a miss that is not yet proved brings no further question, each round of questions waits for a control of its own. True holes were then told after 10 s.
- **Ignoring a control that had become a suspect.** In just the case that matters, the control misses its deadline too. True holes took 10 s and more.

## Wrong guesses

- That it was a regression, brought by the sample's own dials. 9d86995d gave 13 false notices in the run in which 079be303 gave 23. Its three clean runs of the main job were probably luck.
- That the simulator would show it. A simulated dial does not wait for a core between its legs, so one of two short runs on late cores had a single false notice.
