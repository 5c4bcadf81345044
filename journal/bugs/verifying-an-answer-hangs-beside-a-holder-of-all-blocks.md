# An answer hangs when a large peer is left as the sole holder of scattered blocks

**Status:** open (waits)

**Found by** an independent test of clients' records under faults.

**How it showed.** One peer holds 12 blocks, and six hold two each. Three of those that are no neighbours crash. An answer of 2,900 positions, in a KV cache of 8,192, waits under `capacity` until its stall time-out. With no fault, such swarms refuse what fits:

| beside a holder of all blocks | KV caches | `busy` comes for |
| --- | --- | --- |
| four holders of a quarter each | 4,096 | a conversation's turn of 1,100 tokens, at each try. A new conversation as long is served |
| holders of 2..4 and 6..8, of 12 | 8,192 | a prompt of 3,500, after 28 s |
| three holders of a third each, of which the middle one is the quickest | 2,048 | a prompt of 1,600, after its prefill has begun |
| a holder of 3..6, of 6 | 2,048 | two blocks' hidden states for 1,500 tokens. Each alone is given |
| six quicker holders of a sixth each | 8,192 | the fourth answer of 500 positions, where the manual's rules allow eight |

The same cuts make [a sound hop replay](verifying-a-lost-witness-makes-a-sound-hop-replay.md), and leave [a returning holder idle](verifying-a-returning-holder-of-some-blocks-is-no-witness.md).

**Cause.** A sole holder needs a replica for each stretch of verified or unverified blocks, and each replica keeps its whole output log. A peer has memory for two rows a position, so a session in many pieces fits only a part of its KV cache.

**Tried.** The answer [no longer keeps others out](verifying-a-self-contradiction-closes-the-gateway.md). A prototype counts a session's pieces on a peer as one log, and mends all these cases. It changes the wire, and fails 17 of 3,000 seeds of the fuzzer where today's design fails 14.

**Test.** `an_answer_goes_on_whose_holder_of_all_blocks_is_left_alone_in_scattered_ones` in `crates/protocol/tests/strangers/lapses.rs`, expected to fail. So are the table's cases, in `tests/test_known_pieces.py` and `tests/test_known_research.py`.

**Known issue.** Where one large peer stands beside several small ones, verified sessions may have only a third of its KV cache or less. Beyond that, prompts, follow-ups and hidden states are refused as `busy`, and an answer can hang after a loss. `--no-verify` avoids it.
