# A full swarm takes a short prompt for a long one, and so does not refuse it

**Status:** open (admission)

**Found by** an independent test of verified conversations, on real processes.

**How it showed.** Two fast peers give a verified prompt its first token in 2.3 s. While another answer fills them it goes to two slow peers, and has neither a token nor a refusal for a minute. Straight after a first answer, that has also happened in an idle swarm.

**Cause.** A prompt that is long by itself is seen through. `is_long_prefill` in `protocol/src/client/progress.rs` is asked about the slowest chain that the prompt was left with. The fuller the swarm, the slower that chain.

**Tried.** A prototype judges the prompt by the best holders, and begins no chain that cannot meet that deadline. Late first tokens fell from dozens to one or none in each simulated world.
But where refused prompts never come back, it threw prefills away, and the swarm's output fell from about 130 tokens a second to 40 and 69. Adding up a chain's queues won most of that back, and refused more.

**Test.** `test_a_short_prompt_that_is_left_with_slow_peers_has_a_token_or_a_refusal_in_time` in `tests/test_known_admission.py`, expected to fail.

**Known issue.** While the fast holders are full, a short prompt can wait a minute on slow ones, with no refusal.
