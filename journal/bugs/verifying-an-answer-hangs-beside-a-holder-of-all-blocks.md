# An answer hangs when a large peer is left as the sole holder of scattered blocks

**Status:** open (waits)

**Found by** an independent test of clients' records under faults.

**How it showed.** One peer holds 12 blocks, and six hold two each. Three of those that are no neighbours crash. An answer of 2,900 positions, in a KV cache of 8,192, waits under `capacity` until its stall time-out. Likewise an idle swarm of such peers refuses long prompts and follow-ups as `busy`, and a lost witness can make a sound hop replay.

**Cause.** A sole holder needs a replica for each stretch of verified or unverified blocks, and each replica keeps its whole output log. A peer has memory for two rows a position, so a session in many pieces fits only a part of its KV cache.

**Tried.** The answer [no longer keeps others out](verifying-a-self-contradiction-closes-the-gateway.md). A prototype counts a session's pieces on a peer as one log, and mends all these cases. It changes the wire, and fails 17 of 3,000 seeds of the fuzzer where today's design fails 14.

**Test.** `an_answer_goes_on_whose_holder_of_all_blocks_is_left_alone_in_scattered_ones` in `crates/protocol/tests/strangers/lapses.rs`, expected to fail.

**Known issue.** Where one large peer stands beside several small ones, a verified session may have only a third of its KV cache or less. A longer one is refused as `busy`, or hangs after a loss. `--no-verify` avoids it.
