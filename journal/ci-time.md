# What CI keeps, and what may run side by side

**Decision.** The gate keeps each job's result under a key of the simulator's sources. It runs beside the build and the deterministic tests, and the tests on real clocks
have the machine to themselves afterwards. No test, limit or seed changed.

## The problem

`.ci/run` took 48 to 61 minutes on 32 cores. The gate's 106 jobs cost about 25,000 s of CPU, `overload` alone 6,000, and all were run each time, though about 225 of 384
commits had left the simulation alone. The aim is 20 minutes with kept results, and 45 without.

**At 31e4ad4f a run with no kept results took 37 minutes,** beside other work and with its dependencies built. Building those had taken 7 more. The gate took 22 minutes, and the tests on real clocks 15 after it.
Those now bound a run with kept results, which also needs the deterministic tests first.

## What each change gained alone

The machine had a load of 30 to 85 on its 32 cores. CPU times are of single pairs that ran at once.

| change | measured on | before | after | |
| --- | --- | --- | --- | --- |
| kept results | `scripts/gate --small` on four cores, with its build | 397 s | 0.8 s | kept |
| deterministic binaries side by side | the 16 of them, beside the gate | 1,439 s, their sum | 789 s | kept. The sum overstates the old time, since they slowed each other |
| cheap jobs first | when the last of the 90 ended | not measured | before any large job | kept |
| a search by prices alone | CPU time in `routing` of the short `overload` below, of 717 s | 348 s | 181 s | kept |
| tries counted by place | the same in `add_holders` | 60 s | 37 s | kept |
| holes found without a sort | the same in sorts | 20 s | 21 s | dropped |
| a first arena of 32 MiB | the whole of that run, with a heap of 2 GB | 711 s | 686 s | kept. `two-sites`, with 400 MB, had gained 13% |

## The key

| key | misses needlessly | |
| --- | --- | --- |
| the binary's hash | on any change to the gateway or a command, and it needs the build first | only for `--relay` |
| git's tree of some folders | not, but it is blind to uncommitted work, features and flags | |
| a binary of the simulator alone | least | a second program to build, and the gate would no longer judge what users run |
| **the sources that `relay lab` leads to, `cargo tree`'s versions and features, the toolchain and its flags** | on any change in `net` or `model`, of which the simulator uses little | chosen |

The others were rejected by reasoning. A key of sources is only as good as the claim that the binary came from them, and that can fail in three ways. Each has a test.

- A file changes during the build, even if it is changed back. So `ctime`s are compared too.
- The binary is rebuilt while jobs still wait. So they run a private copy.
- Cargo goes by `mtime`, and calls a build fresh that came from another checkout, or from before a file with an old date was put in. So the gate then discards the simulator's crates first.
  That costs one build in a new checkout whose target folder is not empty.

`--fresh` checks the whole argument: it fails if a job's scores differ from the kept ones.

## The order

Cheap jobs cost about a minute of 32 cores. `overload` bounds the gate, so it starts first, and the other large jobs can spare that minute.

Only clocks made it unsafe to run tests beside the gate. Sixteen binaries have none, and `lab`'s simulations and the protocol's `strangers` take 81% of their time. A binary that is not
listed runs alone, so a mistake in the list costs only time. `cargo nextest` would need installing, and starts a process for each test, which changes what tests share. It was not tried.

## `overload`

```sh
perf record relay --threads 1 lab run scenarios/overload.toml --simulate --out run --set network.real_transport=true \
    --set warmup_s=6 --set measure_s=4 --set tail_s=1 \
    --set events.0.at_s=6 --set events.0.sessions=2000 --set events.0.for_s=4 --set events.1.at_s=9
```

Half of it is the search for a chain, and a run to 47 s had 44% there. The changes took it from 711 to 522 s, with the same history, and left all 403 of `scripts/same-histories` as they were.

| a ring among 700 random candidates | time, of the old |
| --- | --- |
| the round trips inlined, and no branch for far links | 0.9 to 0.95 |
| only minima in the inner loop; the best path is retraced afterwards | 1.0 |
| the same, with the lanes folded outside the loop's function | 0.5 |

**Wrong guesses:** that a mispredicted branch was the cost, and that the sorts in the profile were those of `holes`. The second row gained nothing because the compiler
put anchors side by side, not exits.

**Left:** about a fifth of the run prices the 700 holders anew for each search. Fewer searches would gain most, but would change histories.

## Earlier: from 37 minutes

`.ci/run` took 37 minutes on 32 cores from a cold checkout, of which the gate is 16.5. One run of `scripts/test` took 21.6 minutes, and kept 4 cores busy on average:

| | was | why | now |
| --- | --- | --- | --- |
| Python's 227 tests | 600 s | they wait for timers and emulated steps, and use about half a core | 219 s with four workers, on four busy cores |
| one test of manifests | 157 s | it makes thousands of tiny calls of the model from one thread, and 31 others spun beside each | 3 s, with the same changes tried on 25 threads |
| the gate's release build, and the installs | after the tests, and between them | | beside clippy and the tests' build |

The options then:

- **pytest-xdist, a file to a worker.** Taken. A file's tests share swarms and a browser, so files are not split, and the longest, 120 s, is the bound. Swarms listen on
  ports that the kernel chooses, or in namespaces of their own, so they do not meet.
- **Rust's binaries side by side.** About three more minutes. But the simulations take all cores, and the tests of real processes then miss their deadlines.
- **The gate beside the tests.** The largest gain, and refused for the same reason: a CI that fails by chance costs more than a slow one.
- **Clippy in a target folder of its own.** It would overlap its 40 s with the build, and compile every build script twice.
