# Peers that compute wrongly

> **Partly superseded** by [control-plane.md](control-plane.md): the design stays, and its code was rewritten.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** A wrong bit in one peer's output changes every later token, and nothing showed it unless that hop was
replayed. `liars.toml` has the busiest peer lie from 120 s, and ten more at once from 180 s. A lie does not restart the
10 s clock. [docs/VERIFIED.md](../docs/VERIFIED.md) says what was built.

## What to compare

- **A twin for each hop, and their hashes.** Not built. Every hop would have to report to the client at every step, which
  the ring exists to avoid. And the running hash is xxh3: a liar can report its rival's hash, or make wrong rows that
  collide. A real hash cures only the second.
- **Two chains that differ in each block.** Not enough. A peer that is early in one chain and last in the other can
  corrupt the first, and, since the weights are public, send what comes of that as its own output.
- **Two chains with no peer in common, ever, and their last rows byte for byte.** Chosen. One liar leaves one chain
  untouched, so nothing that it forges matters. The client gets those rows anyway, so no message and no hash is added,
  and each chain is an ordinary session that repairs and moves by itself. The price is that a chain can take all the
  holders of a block from the other, so where they are few they are dealt out (`panel/deal.rs`).

## Who lied

No token rests on this, so hashes will do. Simulated `liars.toml`, seed 1, at `473e047`; the first two rows are small patches.

| on a dispute | waits over 10 s | longest pause | `pace_p99` | refused |
| --- | --- | --- | --- | --- |
| a third chain computes everything again | 159 | 57.8 s | 637 | 38% |
| an exam finds the liar, and its chain starts again | 19 | 14.4 s | 519 | 0 |
| **an exam finds the liar, and its chain is cut back** | 0 | 6.3 s | 396 | 0 |

A third chain often has a liar of its own. Bisecting the saved tapes was not built: two chains share few boundaries, and
it finds one liar a replay, where the exam finds all in one round trip. Wrong tokens go round the ring, so every hop of
the chain is spoilt from the disputed position on; cutting caches back spares all their replays.

**The lab's liars all fail the exam.** One that lies only in sessions would pass it, and then the first row holds. No
token was wrong there either. The lone busiest liar cost the 97 sessions that paused a median of 3.8 s and at most
9.5 s, against 2.4 and 4.4 s with the exam. Eleven such liars among 280 peers break the 10 s promise.

## Results

`relay lab run scenarios/liars.toml --out runs/liars [--simulate] --set seed=N`, at `3adbd5d`. All six promises were kept
in each run. With liars, about 500 of 740 sessions met one, and no honest peer was ever named as one.

| | `pace_p50` | `pace_p99` | `pause_p99` | longest pause of all | `first_token_p99` |
| --- | --- | --- | --- | --- | --- |
| unverified, no liars (`--set 'events=[]' --set expect.verified=false`) | 252 | 289 | 1.9 s | 4.4 s | 3.5 s |
| verified, no liars | 298 | 343 | 2.4 s | 4.8 s | 5.3 s |
| liars, seed 1 | 307 | 362 | 2.9 s | 4.8 s | 5.7 s |
| seed 2 | 316 | 350 | 3.0 s | 4.0 s | 6.1 s |
| seed 3 | 324 | 376 | 4.2 s | 4.8 s | 6.0 s |
| seed 1 as 280 processes (timers 1.9 ms late at p99; 3,474 s of CPU) | 324 | 400 | 3.3 s | 5.3 s | 7.1 s |

So verifying costs **18% in pace**, and twice the cache (19,830 positions a peer against 9,924). Offered 1,400 sessions
(`255ebc4`, one run each), the swarm gives **half the tokens**: 1,619 a second to about 740 verified sessions, against
3,290 to about 1,250. Holding a prompt back until both chains are whole gained 5% of that.

Ordinary sessions send two more bytes an order. On the main job (simulated, `tail_s=30`, seeds 1 to 4), before and after
`3b3a4f1`, mean `pace_p50` went from 318.7 to 319.0, `pace_p99` from 386.8 to 391.4, and the simulator's CPU from 476 to
472 s. `pause_p99` was higher on all four seeds, 3.9 to 4.5 s on average. No cause was found, and chance is not ruled out.

## What the fuzzer and the audit found

`relay lab fuzz --liars` has never given a wrong token, in up to 30,000 seeds a version.

- Two chains that were stalled in step shared one allowance of questions, and the second never heard of a new holder.
- A fresh chain's last hop picked anew the tokens that had been delivered, and so contradicted its own first hop.
- The other chain's peers offer room but may not be used. Just after a cut they were the first to answer, which passed
  for a full swarm and kept newcomers out for 4 s. The audit found that.
- The checker called `repairing` untrue when it was the witness that had frozen. It now looks at both chains.

All of seeds 0 to 8,000 pass. Seed 4757 did not, and the fault was the fuzzer's. It excuses a session through the client
that distance alone keeps from finishing, but measured only the route, which had one far hop. The witness had four, 964 ms
a token, on the only peers left to it. The same rule now takes the longer chain. Earlier versions also had, about once in 6,000 seeds each, an untrue `no_holder` with `chunking=false` on a slow
uplink, and a newcomer let in past a session that was waiting for a second honest holder. Neither cause was fixed.

## Keeping to one side

[The audit](audit.md) saw peers in both chains of four sessions, at different times. Each had dealt its holders anew,
which forgot who had been where. Two did so within 0.4 s of a cut's end, when few of the holders had answered yet, and two
within 1.3 s of a block getting its second holder back. Each time more holders were a moment away. A third chain
that outvoted the route also made the witness the route.

- **Never change sides.** Then a session whose route has had both holders that are left stalls for good, which breaks the
  promise to resume. A freeze and a crash are enough for that, and a test has them.
- **Deal by sides, and change only after 4 s with no other way.** Chosen. With `--liars --all-promises`, 9 of 1,500 seeds
  fail both before and after, eight of them the same.

It also saw a token 5.15 s after a block was down to one holder: one chain had run ahead, and the other caught up after
a repair. The token was sound, but a chain that is ahead waited for nothing, and so told of nothing. Limiting its lead
would not bound the time. Now it is asked how it is after a second without a sign, and has no say after three.

`liars.toml` as shipped, simulated, then kept every promise on seeds 1 to 3, with `pace_p99` 359, 355 and 369, and
`pause_p99` 3.2, 3.1 and 3.1 s.
