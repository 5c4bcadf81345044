# Right drafts made verified answers with tools up to 15 times as slow

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** With tools, a format or log probabilities, 100 verified tokens took 19.3 s, and 1.3 s under `--draft none`.

**Cause.** A caller's choice cannot be taken back, so its token is picked only from a confirmed row. A hop gave its receipt for a draft only once the next trip had shown that the draft was right, and that trip could not begin. So each right draft cost a round of polls, and 80 ms in which the witnesses' tokens were gathered for more that could not come.

**Fix.** Such a session sends its replicas a `Commit` for each right draft, and gathers nothing.

**Test.** `drafts_never_slow_a_verified_answer_whose_caller_chooses_the_tokens` in `crates/protocol/tests/strangers/draft_streams.rs`.

**Cost.** One small message to each replica for each right draft of such a session.
