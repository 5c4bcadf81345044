# A caller who stopped reading got other keys refused

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** One key streamed the scores of 1,000 prompts, and stopped reading. Half of another key's requests got 503 from an idle swarm, and its batch stood still.

**Cause.** A session moved only while its stream was polled. Those that the line had called stayed in `Stage::Starting`, and counted as prompts that keep the peers busy.

**Fix.** `session/head_start.rs` runs each task up to its first output apart from its reader. Counting only what is being polled was not built, since a paused session that waits or is owed room holds others up too. At first tasks began in the scheduler's order, and a later choice could prefill the shared prompt, which then counted as cached. So each is polled once where it is started.

**Test.** `tasks_that_have_been_started_get_under_way_though_nobody_reads_on` in `crates/gateway/src/session/batch.rs`.

**Cost.** One more tokio task for each choice, until its first output.
