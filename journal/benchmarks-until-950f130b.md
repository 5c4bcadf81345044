# The benchmarks that the manual no longer has

**Decision.** [docs/BENCHMARKS.md](../docs/BENCHMARKS.md) has only figures of builds since 950f130b, and `scripts/gate --tabulate` writes its simulated tables.
The page had mixed at least five builds, and its "0.2.0" was over 700 commits old. Figures that were copied in by hand had stayed when the code changed, since nothing made anybody take them again.

| option | |
| --- | --- |
| a test that fails when the tables are older than the simulator | every change to the protocol would need a whole gate before its tests passed |
| the rows in the script | a new row would need a change of code |
| **the page names the jobs, and the gate fills in their scores and the commit, before a release** | chosen |

What follows is that page as it was, and then the README's table of speeds.

Version 0.2.0 was simulated at 31e4ad4f, which has copies and neither drafts nor alarms, unless a row links to the journal, which names its build. Version 0.1.0 is 4fe21244. A figure is of 0.1.0 unless it says otherwise.
Each is one run. In none of these runs was a token wrong, missing or repeated,
so a *broken promise* is one of time, notice or refusal. Each figure is of one of three kinds:

- **Simulated:** the real protocol code in virtual time, with the links and the compute that a [scenario](../docs/SCENARIOS.md) describes. One build and seed always give the same figures.
- **Replayed:** simulated, with [a trained drafter's recorded hits](../docs/SCENARIOS.md).
- **Real:** processes, sockets and clocks. Where the lab runs a scenario this way, it still emulates the scenario's compute and links, and the model is a tiny one.

The scores are [defined with the scenarios](../docs/SCENARIOS.md). In short, a session's *pace* is its whole time divided by its tokens, all waits included. Its *pause* is its longest wait
between two tokens. Percentiles are over sessions.

## The main job

[`lanternfish.toml`](../scenarios/lanternfish.toml) has 700 volunteers in four regions, who come and go, crash and freeze, under 2,000 sessions of a 96-block model.
The costs are those of a model of over 100B parameters on consumer GPUs.

```sh
relay lab run scenarios/lanternfish.toml --simulate --set network.real_transport=true --set seed=1             # simulated: about 20 minutes of CPU
relay lab run scenarios/lanternfish.toml --out runs/main --settle-s 30 --set tail_s=60 --set seed=9101          # real: 700 processes
```

| run | build | kind | broken promises | `pace_p50`, ms | `pace_p99`, ms | `pause_p99`, s | `first_token_p99`, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **700 peers**, seeds 1 and 2 | 0.2.0 | simulated | 0, 0 | | **324, 323** | 2.9, 3.0 | |
| the same without gossip, seed 1 | 0.2.0 | simulated | 0 | | 353 | 3.9 | |
| with drafts: `lanternfish-drafts.toml`, with `tail_s=40`, seeds 9801 to 9803 | [0.2.0](bids.md) | replayed | 0 | 184 to 197 | 232 to 237 | 2.4 to 3.4 | 5.4 to 7.6 |
| **at a public swarm's defaults**, verified and with drafts: `lanternfish-defaults.toml`, seed 1. It refuses 0.17% | [0.2.0](first-tokens.md) | replayed | **2** | 242 | **288** | 5.0 | 20.0 |
| a third of the job as processes, verified and without drafts, seeds 9911 to 9913. It refuses up to 1% | [0.2.0](defaults-as-processes.md) | real | 0, **77**, 0 | 340 to 389 | 519 to 626 | 2.2, **16.7**, 3.8 | 8.0 to 22.2 |
| 700 peers, four seeds | 0.1.0 | simulated | 0 | 290 to 293 | 315 to 325 | 2.6 to 4.5 | about 6 |
| 2,100 peers and 6,000 sessions, the first 180 s | 0.1.0 | simulated | 0 | 289 | 342 | | |
| 7,000 peers: `lanternfish-10x.toml`, with `measure_s=60` and `tail_s=45` | 0.1.0 | simulated | 0 | 292 | 334 | 2.9 | 6.8 |
| 700 processes on 32 cores of an AMD EPYC, seeds 9101 to 9103 | [an early 0.2.0](waiting-for-a-core.md#as-700-processes), before drafts and alarms | real | 0 | | 340 to 356 | 2.5 to 3.1 | |
| the same, run in turn with those | 0.1.0 | real | 0 | | 369 to 402 | 3.3 to 3.4 | |
| 2,100 peers on [35 machines](../docs/HOSTS.md) of 8 cores in four sites, seed 9104 | 0.2.0 | real | **1** | 367 | 431 | 5.4 | 5.4 |
| the same | 0.1.0 | real | **75** | 488 | 648 | 4.8 | |
| *baseline:* [the plain design](baseline.md), on ideal links | its own | simulated | 393 | 2,070 | 4,618 | 26.7 | 27.6 |
| *roofline* | | computed | | | 246 | | |

- **The baseline** is this project's first design. Every hop goes through the client, a peer computes one step at a time, and routes ignore distance.
- **The roofline** is the least pace that all 2,000 sessions can have, at one token for each trip through the chain. It is the result of a linear program that shares the peers out in
  fractions, within their KV caches, compute and uplinks. In it nothing fails, spans fit end to end, no chain leaves its region, and steps reach a peer at random times.
  With drafts, its mean pace is 134 ms, and 169 for prose.
  A simpler yardstick, which every run prints, is the [idle chain](../docs/SCENARIOS.md): 293 ms through idle peers of average speed.
- **Where the time goes**, simulated on seed 1: a mean token passes 10 hops, and spends 121 ms on distance, 118 computing, 35 in queues, 17 on links and 2 in repairs.
- **Traffic**, simulated: a token costs about 590 KB and 26 messages. Among 7,000 peers the median peer keeps 624 connections, and the busiest 1,956.
- **All real runs are short of CPU**, so by the lab's rule their promises count and their paces do not. As 700 processes of the early 0.2.0, a token takes 5.4 to 5.7 ms of CPU, against
  0.1.0's 6.0 to 6.7 and [a roofline](cpu.md#the-roofline-of-a-token) of about 2.1. Timers are 17 to 32 ms late at the 99th percentile, where the lab allows 5, and memory peaks at 47 to 50 GB, against 38 to 42.
  [A later build](cold-memory.md#in-turn-with-4fe21244) took 32% less than 0.1.0 on a slower machine, which overloaded both: it broke 1, 0 and 5 promises there, against 154, 11 and 12.
  On 35 machines a token takes 6.1 ms, against 0.1.0's 13.
- **The run on 35 machines is a miss.** One session waited 10.1 s, while the hypervisor took half of one machine. A later one on 30 machines [collapsed](ten-times.md). [journal/three-times.md](three-times.md) has the earlier runs.

## Other scenarios

`scripts/gate NAME:real:1` simulates a row of this table, on seed 1 with the real transport. [The gate](../docs/LAB.md) has more scenarios and seeds, which were all looked at while tuning.
The ideal is no broken promise. A long pause breaks none while a block has no holder, or where [the scenario](../scenarios) allows for it.

| simulated, 0.2.0 | has | broken promises | refused, % | `pace_p99`, ms | `pause_p99`, s | *baseline:* 0.1.0's broken promises; `pause_p99` |
| --- | --- | --- | --- | --- | --- | --- |
| `chats` | a swarm that is full of conversations | 1 | 0.0 | 523 | 4.9 | 48 to 85; about 10, on six other seeds |
| `overload` | twice the requests that fit, and then losses | 0 | 72.6 | 596 | 4.5 | |
| `herd` | a tenth of the swarm lost at once | 0 | 0.0 | 359 | 4.2 | |
| `stragglers` | the busiest peers ten times slower | 0 | 0.0 | 375 | 3.3 | |
| `long-prompts` | long prompts over slow uplinks | 0 | 0.0 | 322 | 4.2 | 0; 3.8 |
| `liars` | verified sessions beside lying peers | 0 | 0.0 | 336 | 4.4 | 0; 3.5 |
| `hostile` | one node in twenty hostile | 0 | 0.0 | 362 | 2.9 | |
| `holes` | all holders of a block lost, twice | 0 | 5.5 | 559 | 37.9 | 0; 37.1 |
| `region-cut` | Asia cut off for 30 s | 0 | 4.1 | 399 | 31.8 | |
| `flapping` | Asia cut off five times | 7 | 9.2 | 395 | 22.0 | |
| `friends` | ten laptops, with a hole on this seed | 0 | 0.0 | 329 | 41.5 | 0; 35.7 |
| `lan` | eight GPUs on a switch | 0 | 0.0 | 108 | 0.4 | 0; 0.3 |
| `cpus` | a 70B on sixteen desktops | 0 | 0.0 | 1,484 | 5.0 | 0; 12.1 |

`chats` breaks no promise and refuses nobody on seeds 2 to 5, and `overload` breaks none on seeds 2 and 3. Those were not used for tuning.
[known-breakers.toml](../scenarios/recorded/known-breakers.toml) has the worst count on record for each scenario. Of 20,000 fresh random worlds, `relay lab fuzz --seeds 5000000..5020000`, 18 fail on 0.2.0, and 17 on 0.1.0.

## Beside llama.cpp

Each program ran a trained model, SmolLM2-1.7B in `Q4_K_M`, on four cores of a busy machine.

| real, tokens a second | Relay Chain | *baseline:* `llama-server` | ratio |
| --- | --- | --- | --- |
| one stream | 36.1 | 28.7 | 1.26 |
| eight streams | 61.7 | 41.7 | 1.48 |
| prefill | 191 | 146 | 1.31 |

**The roofline** for one stream is the memory's bandwidth, since each token reads all the weights, which are about 1 GB. Four cores of a shared Xeon have read 32 to 61 GB/s, which allows about 30 to 60
tokens a second. The bandwidth was not measured during this run.

The ratios depend on how llama.cpp is built and run. With an 8B of random weights, an earlier build was as low as 0.9 times a well-built `llama-server` for one stream, and 0.7 times for prefill against `--no-repack`.
With enough cores both programs wait for the same memory, so expect no gain for one stream. [journal/speed.md](speed.md) has those runs, larger models, and llama.cpp's RPC back end.
[GPU.md](../docs/GPU.md) has the speed on a GPU.

## A researcher's jobs

`scripts/measure-research.py` times each side in turn, with SmolLM2-135M-Instruct. These figures are of a development build of 0.2.0, on two cores of an AMD EPYC that other work was using too.

| real, seconds | rounds | Relay Chain | *baseline* | ratio |
| --- | --- | --- | --- | --- |
| lm-evaluation-harness, 30 questions after the same five examples | 1 | 20.6 | transformers in bfloat16: 44.8 | 0.46 |
| all hidden states of 512 tokens | 3 | 2.5 | transformers in bfloat16: 1.1 | **2.3** |
| the same, with `--dtype float32` | 3 | 2.3 | transformers in float32: 1.4 | **1.65** |
| `n=8` on a prompt of 512, in `Q4_1` | 3 | 3.3 | `llama-server`: 26.7 | 0.12 |
| prompts of 16 tokens, in `Q4_1`, with `--prompts 64` | 1 | 10.7 | `llama-server`: 50.2 | 0.21 |

That `llama-server` is conda-forge's, and not one [built for the CPU](#beside-llamacpp), so the last two ratios flatter us. The limit on hidden states is one prefill, which is about
three quarters of their time.

## The software's own cost

Twelve peers hold eight blocks each of `seeded:96`, a model so small that little but the software's own cost is left. They run on loopback with no emulated delay.
`cargo bench -p relay --bench loopback` runs this load. Our figures are from two runs of it on a release binary, each the median of five sessions of 500 tokens.

| real | ms a token | ms of CPU a token | pause when a peer is killed | an idle peer's memory |
| --- | --- | --- | --- | --- |
| Relay Chain, with all processes on one core of a busy Xeon | 2.0 to 2.5 | 1.9 to 2.2 | 28 to 43 ms | 29 MB |
| *baseline:* Petals 2.2.0, on 12 cores of another machine | 173 | 200 | it never recovers; patched and tuned, 0.2 to 2.3 s | 612 MiB |
| *roofline:* `relay reference --threads 1`, the arithmetic alone | 0.47 | 0.47 | | |

Petals had a random model of the same shape, and two servers for each span.

## A 70B on eight machines

A model in the shape of Llama 3.3 70B, with random weights, ran on eight machines of 8 cores, none of which had the memory or the disk for it. Their links had 200 Mbit/s and round trips of 30 ms.
Four users each sent a prompt of 2,000 tokens, and two machines lost power during the answers. This was an earlier build: [journal/pooled-70b.md](pooled-70b.md) names it, and has the commands.

| real | first token, s | a session's median token, s | its longest pause, s |
| --- | --- | --- | --- |
| four users at once | 116 to 145 | 1.0 to 1.2 | 6, 7, **34** and **63** |

There is no baseline. The limit on a repair is compute: such a machine prefills about 35 positions a second, so without a warm standby one hop's KV cache takes a minute to rebuild.

## The README's speeds

These were real runs with random weights. [speed.md](speed.md) and [pooled-70b.md](pooled-70b.md) name their builds.

| model, in `Q4_K_M` | its file | three friends each give | with standbys, four each give | tokens a second on CPUs |
| --- | --- | --- | --- | --- |
| Llama 3.1 8B | 4.9 GB | 4.2 GB | 5.4 GB | 8.6, on four cores |
| Qwen3-30B-A3B | 18.6 GB | about 8.5 GB | about 12 GB | about 11 there, scaled from a third of its blocks |
| Llama 3.3 70B | 42.5 GB | 20 GB | 29 GB | 0.9, on eight machines |
