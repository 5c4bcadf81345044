# The targets that were set after 950f130b, and where each stands

**The problem.** The targets lie in many files, and a reader of any one cannot tell how much is met. This page has each beside its last figure, and says what stands in the way of those that are missed.
Unless a row says otherwise, figures are simulated with the real transport at c47a6c3f.

## At the defaults: verified, with drafts

| `lanternfish-defaults` | target | two pipelines, seed 1 | seed 1 | fresh seeds 15101, 15102, 15103 |
| --- | --- | --- | --- | --- |
| pace p50 / p99, ms | 255 / 300 | 398 / 570 | 235 / 294 | 232 / 277, 235 / 276, 237 / 268 |
| `pause_p99`, s | 4.5 | | **5.2** | 4.4, 4.4, 4.4 |
| `first_token_p99`, s | 12 | | **20.6** | **20.3, 19.1, 19.6** |
| refused, % | 0.1 | 7.6 | **over 0.1** | 0.05, 0.06, **0.11** |
| waits of over 10 s | 0 | 1 | **2** | 0, 0, 0 |

`liars` breaks nothing. On seed 1 `agents-defaults` breaks 12 and `herd-defaults` 8, and `friends-defaults` refuses up to 3.6%, where each should break nothing. The main job has not been run verified without drafts.
As processes, two fifths of the job broke nothing on two fresh seeds, and a third of it [broke 270 promises on seed 9912](defaults-as-processes.md), which was not traced.
20,750 runs of the fuzzer with liars, over several builds, gave [no wrong verified token](witnesses-compared.md).

**In the way.** A session that loses two of a block's three replicas needs a whole replay, and [home uplinks are full just then](verified-herds.md). Seven changes to the repair gained nothing clear.
An agent's 45,000 rows need [10 s of a 300 Mbit/s link](bugs/copies-a-long-context-is-uncovered-while-it-is-copied.md), whoever is chosen. Both need a further replica, and so more cache and uplink than those worlds have.
[Finding a route](finding-a-route.md) takes 5 s of the slowest first tokens, and the rest of their 20 s was not traced. "Full" is still a mark, since [the estimate that was to replace it](when-a-swarm-is-full.md) broke more promises.

## Pace, unverified

| | target | measured |
| --- | --- | --- |
| `lanternfish-drafts`, seed 1: pace p50 / p99, ms | 195 / 240 | 196 / 236 |
| its `pause_p99` and `first_token_p99`, s | 2.5, 7 | **3.3**, 6.0 |
| `lanternfish`, seeds 1 to 5: `pace_p99`, ms | 320 | 317, **331**, 319, **324**, **330** |
| their `pause_p99`, s | 2 | **2.3 to 2.8** |
| `real-links` with drafts, 40 seeds: broken promises | 0 | 0 |

**In the way.** The slowest sessions' trips are [mostly distance](bids.md#what-stands-in-the-way), and [every lever that saved bytes](bytes-a-token.md) made pauses longer. Draft heads on the last hop, which would take the client out of that trip, were not built.

## Scale, as real processes

| | target | measured |
| --- | --- | --- |
| 700 peers, three runs: broken promises | 0 | 0 |
| their `pause_p99`, s | 3 | 2.8, **5.0**, 3.0 |
| their CPU a token, ms | 4.5 | **5.6 to 5.9**, as at 950f130b |
| 7,000 peers, one run: wrong tokens | 0 | 0 of 13,834,127 |
| broken while calm | 0 | **34** |
| the last session resumes after the heal, s | 10 | **over 31** |

**In the way.** 700 processes fill 32 cores, so their timers are 19 to 25 ms late. [The slow heal of the 7,000](ten-times.md#7000-peers) was not reproduced on one machine, and a further run of 285 core-hours would be a guess until it is.

## Models and GPUs

Nine of the ten most wanted models load. The tenth, Kimi K3, has no oracle. The target of 1.3 times `llama-server` [was measured on two models only](speed.md#beside-the-release-950f130b): it holds for eight streams, just holds for a prefill, and is missed for one stream,
where both wait for the same memory. Placement does not yet prefer cheap boundaries.

| on an H200, as the sum of its blocks: target; measured | ms a token | after 32,000 positions | a prompt of 16,000, s |
| --- | --- | --- | --- |
| Llama 70B | 22; 21.8 | 26; **26.4** | 16; not measured |
| Qwen3-30B-A3B | 5.5; 4.7 | 6.5; **6.9** | 2.2; **2.4** through a gateway |

**In the way.** No GPU was at hand after those runs. So a card and memory together, Gemma, Qwen3.5 and the further formats have run only in the emulator, Vulkan's slowness has no known cause, and llama.cpp's CUDA build was never run beside us.

## Size

| | target | measured |
| --- | --- | --- |
| words in the manual | 38,000 | about 35,500 |
| constants in `crates/protocol/src`, counting its tests' | 639, as at 079be303 | **691** |
| lines of `placement`, with its tests | under 2,401 | **2,526** |
| lines of `client/verify`, with its tests | under 3,009 | **3,692**, and the ledger and witnesses have 1,500 more |

**In the way.** Witnesses, receipts and the record of convictions added more than the deletion of two pipelines took away. Refusals that the client just obeys, which were to replace a family of rules, were [never measured](refusals.md) and are not in use, and `Shared` was not split.

## Not built

- For researchers: adapters for each request, vectors and pictures as input, and gradients.
- For a collective: members' weights in admission, volunteers who follow a change of model, and a meeting point.
- In CI: the quick lane's 10 minutes, as `scripts/test` alone takes 14 on a busy machine. `overload` was clean on seed 1, and stays on the list of breakers until five seeds have run. [An even crowd](bugs/k98a-a-crowd-joins-unevenly.md) is mended only at f3084b0d, at 1% of the pace.
