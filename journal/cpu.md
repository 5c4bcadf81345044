# Fitting the ring on one machine

**Decision.** Bulk rows travel in larger pieces, a client's own work never counts against a peer, and a node that waits for a core
sheds standbys first and newcomers last. That ended the lasting collapse of the second control plane. **The main job only just
fits 32 cores, and a swarm that is short of CPU still breaks promises of time and notice.** The first control plane did better at both.

`relay lab run scenarios/lanternfish.toml --out DIR --settle-s 30 --set tail_s=60`, release builds, 32 virtual cores of an AMD EPYC:

| | CPU a token, ms | tokens a second | refused | broken promises | timers late, p99 |
| --- | --- | --- | --- | --- | --- |
| 30e4102, the first control plane (three runs, on an earlier day) | 5.1 | | none | 0 | 4 to 6 ms |
| 869b564, the second (likewise) | | | 76 to 83% | 5,647 to 6,269 | 7 to 8 s |
| larger pieces, own work excused, shedding from 8 ms of lag (one run) | 7.7 | 4,715 | 63% | 1,739 | 1.5 s |
| and standbys shed from about 1 ms, just before 8037acc (one run) | 6.3 | 5,550 | 17% | 817 | 119 ms |
| **1348dec** (three runs, in turn with 30e4102, which took 5.0 to 5.1 ms when it had its cores) | 5.7 to 5.8 | 6,066 to 6,132 | none | 4, 5 and 0 | 11 to 16 ms |

Other changes landed between the two single runs, and more (such as f420535) after them. The two were not run in turn with 30e4102, so the
machine may account for some of the difference.

## The roofline of a token

As 700 processes a token costs 5.5 ms at 5955b097, which is 9% less than at 4fe21244 ([the runs](waiting-for-a-core.md#as-700-processes)). **The aim was a fifth less, and was missed.**

A token is 26 messages and about 34 wake-ups. The lab charges its links 590 KB, but a row of the seeded model is 128 bytes, so only some 13 KB pass through sockets.
The costs below are those of a tight loop on one core of a busy AMD EPYC: `write`, `epoll_wait` and `read` on loopback, `usleep`, and `openssl speed`. The rates of hashes and copies are assumed.

| | each | the lab's token, ms | with rows of 16 KB, ms |
| --- | --- | --- | --- |
| system calls of a message | 10.3 µs at 512 bytes, 11.6 at 22 KB | 0.27 | 0.30 |
| a sleep and its wake-up | 21 µs | 0.71 | 0.71 |
| ChaCha20-Poly1305, at both ends | 1.0 GB/s at 512 bytes, 2.2 at 16 KB | 0.03 | 0.54 |
| hashes, at both ends | 2 GB/s | 0.01 | 0.59 |
| about nine copies | 10 GB/s | 0.01 | 0.53 |
| **together** | | **1.0** | **2.7** |

The model adds about 1.1 ms, so the lab is at 2.6 times its roofline. Shares of the CPU by `perf record`, in percent, in development builds on five shared cores:

| | kernel | model | tokio | protocol | `net` | allocator | maps | copies | handshakes and signatures | cipher | hashes | the lab's edge | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 70 peers, 130 sessions | 15 | 19 | 11 | 9 | 9 | 7 | 6 | 4 | 2 | 2 | 1 | 3 | 13 |
| 175 peers, 500 sessions, overloaded | 23 | 15 | 9 | 8 | 8 | 8 | 6 | 4 | 3 | 2 | 1 | 2 | 11 |

Encryption, hashes and copies are 7% together. Outside the model, the kernel, the allocator and `memmove`, no function takes 1%. Look-ups in maps and the allocator's free list stand out, which suggests
that each wake-up finds its process's memory cold. So nothing was changed in `net` or the edge: three copies fewer, or no signature at each tick, would each give an estimated 2% or less.
What is left to gain is in the number of wake-ups, and so in fewer messages a token. The machine is saturated either way: the CPU that was freed went into more tokens.

## Fewer and cheaper wake-ups

**Decision.** The lab hands a computing peer the rows that it could only queue as its batch ends (`processes/src/edge/hold.rs`), and a nap is a plain sleep.
That saves about a tenth of a small swarm's CPU. **At full size no gain has been shown: the machine stays saturated.**

Small swarms here are the main job in one region, with a sixth or a tenth of each count and no faults, on eight cores of a noisy Xeon. At 231ee07 a token took
156 system calls and 34 wake-ups of about 115 µs. The model had 33% of the CPU, the kernel 21%, the protocol 8%, tokio 7% and the allocator 5%, with no hot spot outside the model.
Peers were given 13.7 steps, 9.5 pieces of bulk, 2.6 control messages, 9.6 ends of batches (2.4 of them interruptions) and 2.9 time-outs a token. Seven messages in ten came during a batch.

Bulk waits for any batch but backfill. A step waits only once the peer says that it would hardly interrupt the batch any more. Nothing comes early, or more than 30 ms
after it arrived. The wait counts as queueing in a token's breakdown, and lateness counts from its end. This helps the lab and not volunteers, so runs on several hosts do without.

| | result | kept |
| --- | --- | --- |
| rows wait, switched each second within one swarm | a quarter fewer wake-ups, and 13% less CPU (±4) | yes |
| of that, the steps' part, likewise | 18% fewer wake-ups, and no change in CPU that shows (±3) | yes |
| a nap is one sleep, not a kernel timer and a poll; `TCP_INFO` once in 8 KB, not at each write | with the above, 94 system calls a token; alone, within the noise | yes |
| the heap in huge pages, in half of one swarm's processes | 8% less CPU; at full size 64 GB against 36, and no clear gain | no |
| never purging the heap | within the noise | no |
| peers at a lower priority than the clients' processes | the worst run below | no |

The main job at efd4d84, as above. These are single runs in this order, on a host with other tenants. *Stolen* is how long the cores waited for the host's.

| | seed | `pace_p50` | `pace_p99` | near misses | broken promises | `late_p99_ms` | CPU a token, ms | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as it is | 302 | 377 | 561 | 61 | 2 | 48 | 6.8 | 152 |
| huge pages | 302 | 394 | 619 | 47 | 1 | 51 | 6.8 | 25 |
| huge pages, and `interruptions=false` | 302 | 339 | 401 | 17 | 0 | 22 | 6.0 | 31 |
| huge pages, and peers at `nice` 5 | 302 | 440 | 701 | 140 | 1 | 58 | 7.2 | 190 |
| huge pages, and only bulk waits | 302 | 341 | 458 | 5 | 0 | 28 | 6.0 | 15 |
| huge pages | 301 | 345 | 437 | 29 | 0 | 26 | 6.0 | 24 |
| 8b81469, in another machine, with `interruptions=false` | 302 | 439 | 625 | 13 | 0 | 84 | 7.6 | 324 |
| 8b81469 as it is | 302 | 348 | 410 | 22 | 0 | 53 | 6.5 | 27 |
| e96bf33, earlier that day | 302; 301 | 351; 364 | 477; 501 | 26; 49 | 0; 0 | 33; 34 | 6.5; 6.4 | 4; 3 |

The broken promises were refusals, and one false `no_holder`. The first two runs were also the first to touch the virtual machine's memory, but touching it beforehand did not save 8b81469's first.
The host's noise swamps the comparison of schedulers. About one core idled in each of efd4d84's runs. Timers were tens of ms late at half the load already, while sessions were being opened.

**Wrong guesses:** that `TCP_INFO` was what had grown, when it took 1%. And that a tenth less CPU in a small swarm would be a tenth less at full size.
Standbys are shed only once timers are late, so they may take whatever is freed. That was not measured.

## The second control plane

The *quarter world* below is the main job with a quarter of each count. It ran on five or eight cores of a busy Xeon, in development builds.
All figures are single runs.

### Messages

Counted in the simulator, in the quarter world, for each token once all sessions were open:

| | at 4600bb0 | after |
| --- | --- | --- |
| decode steps | 10.5 | 11 |
| pieces of standbys' rows | 10.6, of 2 rows | 6.2, of 4 rows |
| pieces of prompts | 1.8 | 1.0 |
| subscriptions, and the markers that answer them | 2.4 | 1.1 |
| specs and statuses | 3.0 | 2.9 |

While sessions were being opened, rows took 33 messages a token before and 25 after. The whole main job now sends 26 a token, and 30e4102 sent 21.

- Beside decode steps, bulk went in pieces of 32 KB, and standbys' rows filled the crumbs at the end of each gap. A piece is now up to
  128 KB, and no more than the reader's rate carries in 12 ms. Without that second limit, `pace_p50` in `two-sites.toml` rose by 3 to 11 ms
  on three seeds, as steps waited on its thin downlinks. With it the change was between -2 and +3.
- Every spec made its replica subscribe again and ask for a marker. Now only one whose rows are late does.

A median peer's control traffic is 12 kB/s in the simulated main job, against a target of 20.

### Why it collapsed

1. **A client's own work looked like its peers' silence.** Sockets are read only between a client's turns. When a frozen peer woke,
   a client with twenty sessions planned for a tenth of a second, judged deadlines in the middle of that, suspected live peers, and planned
   again. This happened even with cores to spare. Each input was handled promptly, so no timer seemed late. The driver now reports long turns.
2. **Lateness was counted only up to 100 ms.** A client that ran seconds late suspected thousands of peers. A sample may now be eight times the mean, and
   all of a lateness over 300 ms is excused. On five cores, that last change cut missed deadlines from up to 7,900 in 5 s to 350.
3. **A client with no session let a newcomer in however late it ran**, and dialed ten landmarks first. A client that did without standbys
   began to save every boundary instead, which takes as many messages.

### What is left

On five cores, the quarter world breaks 165 promises and refuses a third of its sessions. **30e4102, in a release build, keeps every promise there**, at 4.3 ms a token.
On eight cores both keep every promise, at 5.8 ms (development build) against 5.0 (release).

After a rig vanishes or freezes, the processes that hold a hundred clients each run 2 to 5 s late for ten seconds or more, and few peers do. Linux gives such a
process no larger share than one peer. The likeliest cause is the proof that every block has a holder (`client/coverage.rs`): a session that has waited 1 s dials
up to two holders of each block. That was seen in counts of dials, and has not been removed. Newcomers also go round peers that refuse them as backlogged,
with up to 2,900 specs in 5 s.

At full size, what seems to be the attention kernel takes 22% of all CPU, whether or not standbys are shed. It was not compared with 30e4102 on that machine. The planner and the rest of the
client's protocol code take 1 to 3%.

| tried, and left out | result |
| --- | --- |
| a batch's steps for one neighbour in one write | 4% fewer wake-ups and the same CPU, in a world of 87 peers |
| huge pages for the heap of the lab's processes | 6.60 against 6.74 ms a token at full size, for 59 GB against 32 |
| huge pages for the program's code | 2% less CPU a wake-up, which is noise |
| giving a late client's witnesses of coverage longer to answer | no clear gain, and 8 of 4,000 fuzzer seeds with late timers failed, against 2 of 2,000 |

**Wrong guesses:** that polls of overdue tokens, syncs at each review, or scans in admission were the cost. Together they are a few percent.

## The first control plane

**Problem.** The ring delivers five times the tokens of the plain design, and its first run as 700 processes
collapsed at 800 sessions: 2,000 tokens a second, no idle core, timers seconds late. At 2,000 sessions the swarm
sends about 140,000 messages a second and makes up to 2,000 new connections.

All figures are single runs on 32 virtual cores of an AMD EPYC that was doing other work too, while the protocol
was changing. Cores are from `perf record -a` over 4 s. Read differences under 10% as noise.

## What was changed

| | before | after | measured at |
| --- | --- | --- | --- |
| Noise on `snow` with AWS-LC's X25519, and the static key derived once | curve arithmetic 3.1 cores | 0.6 to 0.7 | the collapse, against 2,000 sessions |
| our own yamux, and no buffers on idle connections | 11.1 GB | 7.8 GB | 500 sessions; with the row above |
| routing weighs eight ways at once (`exits.rs`) | clients' protocol code 1.3 cores | 0.8 | 2,000 sessions |
| the lab's processes load their code at one address | 10.8 cores | 9.2 | 500 sessions; a tenth fewer rows in the second run |

Naps now wait on the timer that is set already, and work of up to 2 ms stays on the network's thread. Neither
was measured alone.

`libp2p-noise` does five Montgomery ladders on each side of a handshake where three will do, and has no way to
swap its arithmetic. Both layers keep libp2p's wire format, and a test runs them against libp2p's own. They are
nonetheless our code in a sensitive place: see the review below.

The common address rests on a guess: a core takes turns among dozens of processes, and its branch predictor goes
by address. The machine has no counters to confirm it.

## Result

`relay lab run scenarios/lanternfish.toml`, with and without `--simulate`, at 5a499ae. Builds ran on six of the
cores during the first.

| | processes | simulated |
| --- | --- | --- |
| `pace_p50` | 341 | 317 |
| `pace_p99` | 416 | 371 |
| `pause_p99` | 4,767 | 4,636 |
| `first_token_p99` | 6,388 | 5,774 |
| `tokens_per_s` | 5,931 | 6,367 |
| violations | 0 | 0 |
| `late_p99_ms` | **6.0** | |
| CPU a token, peak memory | 4.7 ms, 30.3 GB | |

So that run's scores do not count, and its `pace_p99` is 12% from the simulator's. The swarm takes some 25 cores:
6.6 in the kernel, 5.8 in the model, 2.9 allocating, 1.6 in the protocol. Memory was still rising at the end, by
about 2 GB a minute. Vanished peers keep theirs, but how much that explains was not measured.

## The review of Noise and yamux

Both had one reading against their specifications, apart from their writing. That is no outside audit. It found
no fault in the handshake, where tests now cover a borrowed proof, low-order points, new ephemeral keys and 2,000
random tamperings. It found eight in what a stranger can do afterwards, each fixed with a test that failed before:

- A flood of frames, or of empty records, kept the thread and the connection's lock until Tokio's budget ran out (two faults).
- Closing waited for ever on a side that does not read. It now waits 5 s.
- A writer that waited for the socket missed its stream's reset, and its waker outlived the stream, so that such
  wakers could pile up without bound (two faults).
- A frame of 16 MiB was held before any window was checked. The limit is now 1 MiB.
- Stream 0 could be opened, and data was taken after a stream's end (two faults).

The fixes add no allocation, lock or system call to a message, but their cost was not measured. Still true: a
connection can hold 80 MiB unread and nothing bounds the sum over connections; a reset reads as a plain end,
which the framing above has to notice; and our copies of keys are not wiped from memory.

**Going back** takes libp2p's `noise` and `yamux` features, and its two configurations in `transport::swarm`, as
`stock()` in `transport/tests.rs` has them. The lab also needs its muxer that puts the `Edge` around each stream
again, which db8317e removed. Nodes can change one at a time, since the wire is the same. The price is the first
two rows of the first table.

## Tried, and left out

| | result |
| --- | --- |
| glibc's allocator, in half the processes | 15% more CPU a peer than mimalloc |
| huge pages for the heap, in half the processes | 9% less CPU a peer, but 30 GB in all where the other runs had under 18 |
| pinning to one core, or to two | 5% less CPU at 500 sessions; groups of four at 2,000 were later, not sooner |
| `SCHED_BATCH`, in alternate 6 s | a fifth fewer switches, the same CPU |
| non-temporal prefetches of the attention cache, in alternate 3 s | no difference |
| fat LTO with one codegen unit | the build had not finished after 200 s |

**A wrong guess:** that a leaner yamux would make a steady message much cheaper. At 500 sessions the swarm took
10.8 cores with it and 8.9 without, under a protocol that had meanwhile come to compute 40% more rows, so no gain
was shown. A message costs what it does because it wakes a cold process.

## Second round: short turns, and a miss

Eighteen runs on 32 virtual cores with nothing else in the machine, though its host had other tenants. All but one
were shortened: `relay lab run scenarios/lanternfish.toml --out DIR --settle-s 40 --set warmup_s=60 --set measure_s=50
--set tail_s=0 --set 'events=[]'`. That opens sessions half as fast again as the main job does. Each row is one run.
*Stolen* is how long the cores waited for the host's, in a run of 160 s; *mean* is the peers' lateness after the warm-up.

| | stolen, s | mean, ms | `late_p99_ms` | `pace_p50` | CPU a token, ms | GB |
| --- | --- | --- | --- | --- | --- | --- |
| **at cbf16bb** | 278 | 0.83 | 8.2 | 337 | 5.3 | 18 |
| huge pages | 218 | 0.88 | 7.0 | 333 | 4.9 | 36 |
| turns of 0.2 ms (2 violations, not looked into) | 50 | 0.41 | 4.5 | 341 | 5.2 | 18 |
| those, and huge pages | 305 | 0.56 | 6.0 | 330 | 5.0 | 40 |
| turns of 0.6 ms, and work over 0.6 ms on another thread | 208 | 0.63 | 7.2 | 340 | 5.1 | 18 |
| turns of 0.6 ms, and huge pages that are never given back | 71 | 0.29 | 2.4 | 321 | 4.8 | 45 |
| **at ba1d8e0, with turns of 0.4 ms** (simulated `pace_p50`: 319) | 14 | 0.40 | 4.6 | 327 | 5.6 | 21 |
| libp2p's yamux | 277 | 0.48 | 8.4 | 330 | 5.5 | 23 |
| 25 clients to a process | 26 | 0.67 | 5.2 | 332 | 5.5 | 21 |
| jemalloc | 182 | 0.71 | 6.0 | 340 | 5.1 | 17 |
| jemalloc, and one copy of the weights for all processes | 209 | 0.66 | 8.2 | 335 | 5.4 | 17 |
| jemalloc, huge pages and 25 clients to a process | 33 | 0.79 | 8.7 | 352 | 5.9 | 29 |

**The missing 20 ms are lateness.** A token waits on 22 timers, and each was 0.8 ms late on average. Most of that
is waiting for a core: 80 threads were in line on average while five cores idled.

**Short turns were kept** (`processes/turns.rs`). Linux lets a thread run for some 3 ms before another that wakes
gets its core, and a thread may ask for less. Among the runs that had 180 s or more stolen, the mean was 0.83 and
0.88 ms without, and 0.48 to 0.71 with. Nothing else was kept. The best row nearly fills 48 GB after two minutes.

**The profile has no peak.** A wake-up costs about 130 µs, and there are some 200,000 a second. In a world a fifth
the size the kernel has 29% of the CPU, the model 19%, the allocator 8%, Noise with its handshakes 5% and yamux 2%.
Functions of a few instructions take most of a percent each, which points to memory that has gone cold.

**Our yamux still shows no gain in CPU.** libp2p's, behind the 200 lines of glue that it had before, took as much a
token and 6% more memory. Ours stays only for its bound on unread bytes: see [yamux.md](yamux.md).

### With primed standbys it does not fit

| | `late_p99_ms` | violations | CPU a token, ms |
| --- | --- | --- | --- |
| at da8d11e | 10,224; 4.9; 40 | 2,628; 0; 0 | 8.8; 5.9; 6.2 |
| with jemalloc and fewer pieces (below); the first is at full length | 20,972; 9,699; 29 | 14,393; 4,396; 0 | 11.6; 9.6; 6.5 |

Lateness climbs while sessions are being opened. In three of the six runs it then reached seconds and **never came
down**. The likely loop is that late nodes look dead, and the dials and replays that follow make them later; that
was not traced. None of the twelve runs above did this.

Counted in the simulator at ff16ba8, a second of the main job has 136,000 messages: 66,000 steps, 32,000 pieces of
lazy rows (copies and standbys), 14,000 orders and statuses, and 7,000 pieces of prompts, moves and replays. Standbys
compute 100,000 rows, half as many again as the steps. Surveys between peers carry 160,000 cards.

| simulated, one run each | messages | batches | timeouts | `pace_p50` |
| --- | --- | --- | --- | --- |
| as it is | 136,000 | 36,000 | 18,000 | 322 |
| no piece much smaller than the gap allows | 136,000 | 36,000 | 21,000 | 323 |
| lazy rows wait for 24, and clients send 50 ms of them at once | 132,000 | 35,000 | 15,000 | 323 |
| and a standby's rows wait to ride with a step | 131,000 | 33,000 | 16,000 | 322 |
| and an idle peer sends two gaps' worth | 125,000 | 32,000 | 13,000 | 324 |

**A wrong guess:** that larger pieces were the next lever. A piece is as large as the gap between two batches, which
on a desktop's uplink is five rows. The changes above showed no gain as processes, and a primed standby then no longer
halved the pause in its test, so they were left out. What is left is to have fewer standbys, and to shed them when late.
