# A hole is what remains when the swarm cannot be proved whole

A waiting client keeps proving that every block has a holder that answers, and says `no_holder` once it has failed to for 4 s.
Any other wait is told at 2 s if something has failed, and at 4.5 s if nothing has, unless even idle peers need longer than that for a token.

| of seeds 50,000 to 100,000 | at 4600bb0, among the 247 that were known to fail | at 022614d |
| --- | --- | --- |
| a hole that was not called `no_holder` within 5 s | 21 | 10 |
| `no_holder` without a hole | 16 | 1 |
| `repairing` of a chain that stayed sound | 19 | 2 |
| a wait of over 5 s with no notice | 26 | 0 |

## The problem

The first rule proved that a hole was there: every known holder had to be asked, and be silent for long enough. Each proof had its own
time-outs, which a freeze or a slow dial could stretch, and a hole that moved to other blocks began a new proof. So holes were told late, and every
late case had gained a rule of its own, in three files. Each pipeline of each session also pinged for itself.

## The rule

Promise 4 is about the times at which *some* block lacks a holder. `client/coverage.rs` follows that definition. A peer is present from its
first answer to the last question that it answered, and the swarm was whole at an instant that such intervals cover for every block. The client keeps
only the latest such instant. So a hole can be told late only if a holder was wrongly taken to be present, and the effort goes into the opposite
error: finding a live holder within 4 s. All sessions of a client share the evidence, and the answers to their specs count.

| option | what happened |
| --- | --- |
| Scale the 4.5 s by measured round trips, for distant worlds | One answer after a freeze made it 8 s, and 29 seeds of 8,000 had a hidden hole. The scale now comes from network coordinates. |
| Count a peer as present between any two answers that are under 1.5 s apart | A cut of 0.85 s, followed at once by a freeze of other peers, was taken for two holes. An answer that comes late now leaves a gap. |
| Claim a hole whatever the downlink is doing | On links of 1 Mbit/s, answers queue for 3 s behind rows. No hole is claimed while the downlink is full. In a true hole it soon empties. |
| Claim a hole although every block's holder is answering, late | In `holes.toml` on seed 5, 200 sessions turn to one laptop, whose answers take 2 s. 37 were told `no_holder`. No hole is claimed until some block has been silent for 1.5 s. That has a price: where a dead holder's last answers arrive as a cut heals, the hole is told late. |
| Use 4.5 s during a prefill too | Answers queue behind its rows. No time is promised before the first token, so it is 8 s there. |
| Report a hole after 4.5 s | A holder can be away unseen between two answers. A cut of 0.85 s followed by a freeze was told after 5.3 s. The margin is now the second that lies between two rounds of pings. |

A session whose blocks were never held is now refused after 4 s, where it took a little over 2.

## Slow worlds

Promise 4 wants a notice for every wait of over 5 s. Freedom from scale wants none in a healthy world that is 100 times slower. In
`smoke.toml` at that speed a token takes 3.2 s on idle peers and 4.7 s under its load, and the median session's longest wait is 7 s. No design can do both there.

| where a token on idle peers takes | a wait in which nothing has failed | a repair or a hole |
| --- | --- | --- |
| under 4.5 s | is told as `capacity` at 4.5 s | is told at 2 s, or 4.5 s |
| longer | is told at three times the expected wait | the same |

So the promise wins wherever it can mean anything. The scale test has a world on each side of that line. In the first, only such
`capacity` notices are allowed, and in the second none.

The limit used to be 2.25 s, and above it repairs were not told either. That hid **182 false suspicions** in one run of the slow world, while its test passed.
An answer waits behind all the steps that one batch has put on its peer's uplink, and the deadline had allowed for one. There are now none, and the test
also fails on a repair that was too short for a notice.

## What is still untrue

- `no_holder` outlasts its hole by the time that two answers take, and a short repair that is not over 6 s later is called `capacity`.
- A client that is far short of CPU cannot tell a hole from its own lateness.
- A verified session that has lacked a second holder stays under `capacity` during its replay, and a newcomer can pass it then.
