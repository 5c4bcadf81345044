# How changes land

**Decision.** One loop merges all that waits, tests it, and finds a culprit by halving with only what failed. `main` moves only to a commit that has passed all of CI.
The tests on real clocks get cores of their own from the start, in place of the whole machine at the end. No test, limit or seed changed.
[CONTRIBUTING.md](../CONTRIBUTING.md#landing-a-change) has the rules.

## The problem

Twice running, a batch of good fixes was lost to one to three tests. At 079be303 two failed every time, and took 16 and 30 s of CPU to show. CI reached them after the gate,
over 22 minutes in. Of its 622 core-minutes, the gate's twelve largest jobs took 403. The tests on real clocks took 34, and held all 32 cores for 15 minutes.

## The queue

| option | costs, for 17 branches of which one is bad | |
| --- | --- | --- |
| all of CI for each branch | 17 runs of over 20 minutes | |
| all of CI for the batch, and lose it on a failure | one run, and 16 good branches | as it was |
| halve with all of CI | six further runs | |
| **halve with only what failed, and leave the largest jobs to a second lane** | five builds with a test each, and one further quick run | chosen |

These are counts, and only the last was built. Each failure is printed with the command that repeats it, and the log is all that the queue reads.

- It halves the chain of merges, and not sets of branches. So two branches that fail only together cost the later one, and no half has to be merged anew.
- It first repeats the failures on the same commit. Without that, a test that failed by chance would pass on every half, and the last branch would be blamed.
  That repeat can never pass a batch: it stops the queue. A test that fails often, but not always, can still get a sound branch sent back.
- The long lane names its culprit, and reverts nothing. Git would take a reverted branch for merged when it came back.
- `scripts/list-bugs` runs after every merge, and not only after a conflict. Two branches that each add a bug change the count alike, and merge into a wrong one.

**What went wrong in use.** After a build had been interrupted, the next one failed to link, on symbols of rustc's own (`undefined hidden symbol: anon…llvm…`). The halving
built the base without fault, and sent back a branch. That points to the incremental cache, so the queue now builds without one. That lane also
waited eleven minutes for the gate after its tests had failed, and now ends it. And in one of twenty runs the loop missed its SIGTERM, while its main thread waited without a limit.

## The cores

All of these are single runs on 32 cores. Eight were kept for the tests on real clocks, and the other 24 had a load of 100 to 370 from other work.

| on those eight cores | Python's tests | Rust's | |
| --- | --- | --- | --- |
| 12 files and 4 binaries at once, in a guessed order | 451 s | 273 s | `test_drafts.py` failed |
| 8 files and 2 binaries, the longest first | 479 s | 320 s | all passed |

The drafter's threads give way to all others. On two cores that test passed twice beside one busy loop a core, and failed twice beside three.
In the second run `/proc/stat` showed the eight cores 71% busy, and full in 44 of 358 seconds. The most CPU went to Rust's `swarm` (299 s), Python's peers (279 s),
Chromium (171 s), pytest itself (152 s) and the audit (130 s).

So by default that same work gets sixteen cores. The gate loses them for eight minutes, and has them back afterwards.

**Wrong guesses:** that a third of a core for each file on average left enough for bursts, and which files are the longest. Four of the twelve that were guessed are among them.

A shell's background jobs ignore SIGINT, and those under `nohup` SIGHUP. Tests send both, so their signals are set back.

## Quick tests

| option | |
| --- | --- |
| a map from sources to tests | no: a change of a lease broke a test two crates away |
| end each test after a second | needs no list, but pays that second for each slow test, which is three times what the others cost |
| **a list of the slow ones, which `scripts/quick-tests --record` measures** | chosen. A new test runs until it is listed |

Of the 1,130 tests of the protocol and the simulator, 136 took over a second. `scripts/test quick` took 47 s of CPU, and 38 s on two cores.

The two loops over seeds now use rayon. On busy cores the protocol's took 37 s for 137 s of CPU, and the simulator's 318 s for 602 s.

## The gate

**Its key.** `relay lab` imports `output.rs`, which blanks invitations out of errors. Following imports so led to 30 files of `relay`, most of them about swarms and routers.
The key now has the eight that a job passes through.

**Two crates more.** The key also had all of `net` and `model`. By their paths, 227 of the 353 commits since 9d86995d changed it, and only 126 changed what is simulated.
So the templates, grammars and schemas went to `chat`, the real processes to `processes`, and the four items of `net` that the simulator follows to `protocol`.
All 403 histories stayed the same. The sandbox was to go too, but the tokenizer runs in it. The sampler and the drafter were to stay, but they hold a grammar.

**This CPU.** With `-Ctarget-cpu=native`, 079be303 wrote the same 403 histories. `two-sites` on one thread, in pairs at once on a busy machine, took 119.0, 115.4 and 119.3 s of CPU,
where it took 138.6, 120.0 and 123.0. So the gain is 3% or 4%, with one outlier. The main job had [gained 8%](simulator-speed.md).

**A binary of the simulator alone** would spare building the gateway, libp2p and the GPU's crate. It would need a second copy of `relay lab run` and of the allocator's
settings, and `--against` could not build it for older commits. It was not built.

**Five seeds.** A scenario left the list of breakers after ten clean seeds, which for `overload` are 17 core-hours. They were never run, and so it was allowed 111 broken
promises. Five now do. The price is that a scenario which is off the list, and breaks a promise, has the gate run up to ten further seeds.

## The first runs

All were on 32 cores that other work had filled several times over, so they say little of a quiet machine.

| run | took | |
| --- | --- | --- |
| a cold debug build, with no debug information | 2 min 12 s, for 4.4 GB | with line tables it took 13 GB |
| all of `.ci/run` at 0367da8e, with no result kept | 43 min, of which `scripts/test` took 14 | the gate passed, and four tests failed |
| Python's tests, on 8 or 12 cores of their own | 479 to 508 s | |

The four were a fault of a merge, a test whose model a new rule steered elsewhere, a race in a browser test, and [a race in the audit's judge](bugs/audit-a-survivor-that-had-just-fallen-silent.md).
With eight branches at work, a round of the quick lane took 15 minutes, and the first batches were merged by hand and tested together. So the queue has yet to find a true culprit in this repository.

Keep the record of a test that fails in a lane. pytest removes all but its last three folders, and two wrong causes were mended for want of one.
