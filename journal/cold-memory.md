# A node wakes with cold memory

**Decision.** A thread reuses the blocks that it has just freed, a peer keeps its small blocks in huge pages (`crates/relay/src/allocator.rs`), and a message passes fewer copies, look-ups and polls in `net`.
Together they take about 9% off a peer's CPU, for 6 MB of its memory. **The target of 3.5 ms a token is missed, and timers are still late.**

## The problem

As 700 processes the profile is [flat](cpu.md#the-roofline-of-a-token), and functions that do one look-up take microseconds. That points to caches and page tables that other processes have displaced.
The machines have no counters to confirm it. Whole runs differ by more than any one change gains.

## Measuring within one swarm

Each process of one full-size run drew each variant by lot. A peer's CPU time over the last 40 s was fitted to its counts of inputs, and what remained to the variants. The standard error is 0.9 points.
These are two runs of the main job with `warmup_s=80`, `measure_s=50` and no event, in release builds, on 32 virtual cores of an AMD EPYC with AVX2. The first long waited for its host.

| each alone | a peer's CPU, % | its memory, MB | kept |
| --- | --- | --- | --- |
| `net`: decrypting into the reader's buffer, whole frames read in place, no budget entry for a small message, only unsettled connections watched, the owner's channels polled only when woken | -2.9, -1.6 | 0 | yes |
| freed blocks of up to 1 KB are reused first | -2.4, -2.9 | 0 | yes |
| blocks of up to 8 KB in huge pages (first run) | -4.8 | +6 | yes |
| blocks of up to 80 KB in huge pages (second run) | -3.5 | +17 | no |
| never purging the heap (second run) | 0.0 | +1 | no |
| a standby gathers 48 rows before it computes | +0.5, -2.5 | 0 | no |

By the second run's fit a step costs a peer 81 µs, a piece of bulk 127, another message 112, a batch 254 and a time-out 77, besides 4.3 ms in each second. Peers took 21.9 cores, and clients 3.2.
In the first run's profile the model has 32% and the kernel 25%.

## In turn with 4fe21244

`relay lab run scenarios/lanternfish.toml --out run --settle-s 30 --set tail_s=60 --set seed=N`, for 9201 to 9203, with release builds on 32 virtual cores of an AMD EPYC with AVX2.

| | 4fe21244 | b8e5c67f with these changes |
| --- | --- | --- |
| CPU a token, ms | 21.4, 13.7, 14.5 | **9.8, 9.4, 9.8** |
| tokens a second | 1,729, 2,768, 2,522 | 3,843, 3,911, 3,658 |
| broken promises | 154, 11, 12 | **1, 0, 5**, each a false `no_holder` |
| `pace_p99`, ms | 1,787, 1,519, 1,415 | 823, 725, 754 |
| timers late, p99, ms | 737, 377, 442 | 152, 121, 147 |
| moves | 867, 865, 825 | 67, 77, 58 |
| peak memory, GB | 25, 32, 30 | 45, 45, 39 |

The median is 32% less. **But that machine was far slower than [the earlier ones](waiting-for-a-core.md#as-700-processes), and both builds were overloaded.** Some of the gain is that 4fe21244 makes more work when it is late.
The pair was not run on a machine that carries the load, where the gain may be under a fifth. The newer build also had gathering standbys, which were then left out, and [shorter lingering](connections.md).
Its false notices were not traced.

## On a machine that carries the load

The same command and method, for seeds 9301 to 9303. No run broke a promise.

| | 4fe21244 | 9d86995d |
| --- | --- | --- |
| CPU a token, ms | 6.74, 5.81, 6.14 | 5.17, 5.12, 5.45 |
| `pace_p99`, ms | 428, 360, 395 | 330, 344, 344 |
| `pause_p99`, s | 3.6, 2.9, 3.2 | 3.0, 3.5, 3.9 |
| timers late, p99, ms | 64, 28, 43 | 7, 6, 12 |
| moves | 390, 194, 326 | 10, 4, 5 |
| peak memory, GB | 39, 44, 40 | 53, 53, 52 |

**The median is 16% less, which misses the fifth that was wanted.** It costs a third more memory.

## Tried, and left out

- **Gathering standbys.** In a simulated sixth of the main job, background jobs fell from 3.7 a token to 1.6, but batches of backfill only from 1.3 to 1.2. With it, one test of a cut between peers saw a false `capacity`,
  and in one of a long cut a newcomer went first. Neither was traced, so either may be an older fault that other timing brings out.
- **Copies that wait for 16 rows** took as many messages, since the gap on the uplink sets a piece's size. Half as long a gap again on idle peers made a desktop's pieces 5.2 rows from 3.7, and the total no smaller.
- **Hot functions side by side**, by a linker script made from a profile: 5% less CPU in one nearly idle swarm of 66 peers, in a development build. It is 944 generated lines, which go stale.
- **Faster kernels for AVX2.** With warm caches the seeded model's attention over 416 positions takes 2.2 µs, against 1.4 with AVX-512, so little seemed left.

**Wrong guesses:** that copies' pieces were the lever, when they are 5 of a token's 32 inputs. And that four small swarms side by side could show a few percent: they differed by 20%.
