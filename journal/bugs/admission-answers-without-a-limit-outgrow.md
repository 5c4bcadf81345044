# Answers that name no limit can outgrow the KV cache and starve

**Status:** open (admission)

**How it showed.** Six requests that name no limit are admitted to a cache of 8,000 positions. If their model does not stop, some wait for minutes.

**Cause.** Such a session asks room for 1,024 positions beyond its length, or for as many as it has generated (`Progress::likely_length` in
`protocol/src/client/progress.rs`). It may come to the whole cache. So does one whose limit is as large as the cache.

**Tried.** Named limits are now [reserved](p4-growth-starves.md). For the rest no rule of admission will do. If two are let in, and neither is
cut short, they may need twice the cache, and one of them must wait. Letting in only one would make the gateway serve one chat at a time. Ending each at
a fair share would make its answer depend on the load. Taking turns costs a replay of the whole context at each turn, which passes 10 s as that grows.

**Test.** `sessions_that_were_let_in_have_room_to_grow` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** Several long answers that name no `max_tokens` can together outgrow a peer's KV cache. The newest then waits, told `capacity`, until an older one ends.
