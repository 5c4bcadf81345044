# Answers that name no limit can outgrow the KV cache and starve

**Status:** open (admission)

**How it showed.** Six requests that name no limit are admitted to a cache of 8,000 positions. If their model does not stop, some wait for minutes.
An independent test of swarms at their defaults saw waits of 27 and 43 s with three such answers, on three holders of 4,096.

**Cause.** Such a session asks room for 1,024 positions beyond its length, or for as many as it has generated (`Progress::likely_length` in
`protocol/src/client/progress.rs`). It may come to the whole cache. So does one whose limit is as large as the cache.

**Tried.** Named limits are now [reserved](p4-growth-starves.md), and so is [the usual length](admission-long-chats-are-taken-for-short.md) of a client's answers.
That does nothing for its first ones, or for those that take over an eighth of a cache, as in both worlds above. For those no rule of admission will do. If two are let in, and neither is
cut short, they may need twice the cache, and one of them must wait. Letting in only one would make the gateway serve one chat at a time. Ending each at
a fair share would make its answer depend on the load. Taking turns costs a replay of the whole context at each turn, which passes 10 s as that grows.

In figures: `k` answers of `n` positions share a cache of `C`. If each is to have a token every 10 s, at least `k × n − C` positions must be computed again in every 10 s. Nothing known at admission tells such
answers from chats that end after a line, and `n` may come to `C`. In the test's world that is 40,000 positions. A peer saves 16,000 rows, so at least 24,000 must cross a link at 1.3 ms each, which
takes 31 s. With only two answers, the usual cache of 65,536 and all inputs saved, it is 13 s of compute at that world's 0.2 ms a position. The user who waits is told `capacity`.

**Test.** `sessions_that_were_let_in_have_room_to_grow` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** Several long answers that name no `max_tokens` can together outgrow a peer's KV cache, if they are longer than their client's recent ones, or than an eighth of that cache. One then waits, told `capacity`, until another ends.
