# A full swarm takes a short prompt for a long one, and so does not refuse it

**Status:** fixed

**Found by** an independent test of verified conversations, on real processes.

**How it showed.** Two fast peers give a verified prompt its first token in 2.3 s. While another answer fills them it goes to two slow peers, and has neither a token nor a refusal for a minute. Straight after a first answer, that has also happened in an idle swarm.

**Cause.** A prompt that is long by itself is seen through. `is_long_prefill` in `protocol/src/client/progress.rs` was asked about the slowest chain that the prompt was left with. The fuller the swarm, the slower that chain.

**Fix.** Where others are in its way, a prompt's deadline follows from the best holders, and no chain is begun that would miss it (`protocol/src/client/pipeline/deadline.rs`).
That alone threw prefills away, so it came with true quotes. [The journal](../full-swarms.md) has the figures and the costs.

**Test.** `test_a_short_prompt_that_is_left_with_slow_peers_has_a_token_or_a_refusal_in_time` in `tests/test_first_tokens.py`.
