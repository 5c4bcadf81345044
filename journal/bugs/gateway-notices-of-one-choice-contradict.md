# The notices of a scored prompt contradicted its answer

**Status:** fixed

**Found by** an independent check of clients' records.

**How it showed.** Recalled scores put blocks into `unverified_blocks` with no notice. A choice's second session dropped names from `unverified`, and let `progress` fall from 487 to 0.

**Cause.** Each session's notices were passed on as they came, though a choice may take several sessions.

**Fix.** An `unverified` notice names all of the request's blocks, and recalled scores send one. `progress` is a choice's greatest, of its whole prompt.

**Test.** `a_task_s_progress_does_not_fall_with_its_next_session` in `crates/gateway/src/session/batch.rs`.

**Cost.** None.
