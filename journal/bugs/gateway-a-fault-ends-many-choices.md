# A fault ended a stream of many choices that had had tokens

**Status:** fixed

**Found by** an independent check of clients' records.

**How it showed.** A request with `n` = 120 had finished some choices when a sole holder was away for 35 s. After 28 s the whole stream ended with `no_holder`. An answer with one choice went on.

**Cause.** To the swarm each choice is a newcomer, which is refused within 30 s. `Batch` asked again only after `busy`, and only ten times.

**Fix.** Once a request has had output, its further sessions ask again after `no_holder`, `unreachable` and `busy`, until it has not advanced for `--stall-timeout`.

**Test.** `a_batch_that_has_begun_outlasts_refusals_and_faults_until_its_stall_time_out` in `crates/gateway/src/session/batch.rs`.

**Cost.** Such a request fails later where the holder stays away.
