# A request for several choices was refused after 56 s

**Status:** fixed

**Found by** an independent test of keys in a full swarm.

**How it showed.** With `n: 2`, the refusal came after the status 200. With `n: 1` it was a 503 at 28 s.

**Cause.** A session that is refused beside others of its request is tried again alone, even if none of them had been let in.

**Fix.** There is no second try after a slow refusal, unless one of the request's sessions has had a chain.

**Test.** `a_batch_of_which_nothing_is_let_in_waits_no_longer_than_one_session` in `crates/gateway/src/session/batch.rs`.

**Cost.** None.
