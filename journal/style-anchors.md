# Where the style comes from

[docs/STYLE.md](../docs/STYLE.md) has the rules. They were drawn from the projects below: what each does well, and what not to copy.
The page also had three sketches of code. They were not today's types or harness, so it now points to real files.

## Code

| Anchor | Does well | Measured | Don't copy |
|---|---|---|---|
| quinn | I/O-free `handle_*`/`poll_*` core; virtual-time harness (`quinn-proto/src/tests/util.rs`) | 745-line harness, 105 tests | 4,153-line `connection/mod.rs`; 559-line `poll_transmit` |
| str0m | One documented driver loop; separates bugs from bad input (`README.md`) | 60 files in `tests/` | Correctness depending on callers draining between mutations |
| TigerBeetle | Seeded simulation of production code: safety, then liveness (`src/vopr.zig`) | 60 scripted cluster tests; about 1,580 assertions in `replica.zig` | That file's 12,413 lines; banning allocation |
| etcd raft | Regenerable protocol transcripts (`testdata/`) | 28 scripts, one 38-line test entry point | 869-line transcripts |
| rust-analyzer | Code map stating what layers never do (`docs/book/src/contributing/architecture.md`) | 517 lines, 24 invariants | 35 crates; continuing after broken invariants |
| iroh | Small API, taught by example (`iroh/src/lib.rs`) | 262 of 306 lines are documentation; 17 examples | Tokio inside connection logic |
| nano-vllm | One concept per file (`nanovllm/engine/scheduler.py`) | 1,385 lines overall; scheduler 92 | No tests; global context |
| llama2.c | Linear forward pass, annotated shapes (`run.c`) | 973 lines; 200-step golden test | Names like `xb2` |
| Petals | Clear vocabulary; compact placement (`src/petals/server/block_selection.py`, 95 lines) | 8,706 lines; no test kills a server mid-session | Catch-all retries with sleeps; 40-argument constructor; approximate "exact match" tests |

## First run

| Product | Borrow | Avoid |
|---|---|---|
| Ollama | One-sentence pitch, then install; `run`, `serve`, `ps`; progress with rate and ETA; errors naming the fixing command | Four platform sections before first use |
| exo | Automatic discovery; early dashboard screenshot; UI and API on one port | Source install needing Python, Node and nightly Rust |
| sendme | Two verbs; prints the other machine's command; four numbered phases; tests parse that printed ticket | README without sample output |
| vLLM | `serve MODEL`; stock OpenAI client; grouped help; memory errors showing needed versus available | Remedies buried in tracebacks |

For us:

- The README's first screen holds a sentence, a dashboard picture, one command that starts a local swarm and one that tests it.
- One binary, few verbs, no required configuration. `serve` prints a pasteable join command and the dashboard URL.
- Tokens go to stdout; progress and repairs to stderr. Offer `--json`; animate only on terminals.
- The gateway binds loopback and serves `/v1/models`, `/v1/completions` and `/v1/chat/completions`, with SSE ending in `[DONE]`. Errors use OpenAI's envelope; busy and stalled return 503 with distinct codes and `Retry-After`. Mid-stream failures send an error event, never a normal finish.
