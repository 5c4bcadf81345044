# The gate runs five worlds at the defaults

**Decision.** The main job, `agents` and `friends` are gated at their full size as a public swarm's users run them: verified where possible, and with drafts. `chats` and `herd` are gated
with a quarter of their peers, in one region. All five break promises, and are listed as breakers with what they broke.

## The problem

We measured the main job unverified, and shipped it verified. No scenario could even ask for the public default, and `liars` alone was verified.

## What they show

Simulated, with [the new bids](bids.md). `friends` has five seeds on either transport, and the others three on the real one: 9801 to 9803 for the main job, and otherwise from 1.

| at the defaults | `pace_p50`, ms | `pace_p99`, ms | refused | waits beyond the limit | late first tokens | CPU a run, s |
| --- | --- | --- | --- | --- | --- | --- |
| the main job | 383 to 389 | 522 to 563 | 3% to 8% | see below | | 3,500 |
| `agents` | 184 to 257 | infinite | 17% to 19% | 13, 2, 13 | 10, 13, 10 | 130 |
| `friends` | 226 to 287 | 428 to 694 | 1% to 6% | 0 to 7 | 0 | 10 |
| `chats`, 150 conversations | 200 to 268 | 386 to 533 | 0 to 2% | 0 | 0 | 250 |
| `herd`, 300 sessions | 311 to 331 | 474 to 678 | 69%, 27%, 31% | 21, 71, 0 | 0 | 350 |

One run of the main job broke one promise beside its refusals. Its kind was not kept, and the record takes it for a long wait. No breach was traced. `herd`'s count varies so much between seeds that
one run of it decides little: use `--against`.

## Sizes

| option | |
| --- | --- |
| `chats` and `herd` at their full size | by the main job's ratio, 7,400 s for each run of the gate. Not run |
| a quarter of the peers, with a quarter of the load | refused 91% and 96%, and so showed little but refusals. Unverified, that `chats` refused 12% to 28%, where the whole refuses nobody |
| **a quarter of the peers, with 40% and 60% of that load** | chosen |

The wrong guess was that a quarter of a swarm carries a quarter of its load. Its 14 holders of a block keep a far larger share in reserve for the loss of their largest than 57 do.
