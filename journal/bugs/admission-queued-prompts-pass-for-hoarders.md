# Prompts that queued or searched passed for hoarders, and peers then quoted no queue

**Status:** fixed

**Found by** an independent test of verified conversations, in the simulator.

**How it showed.** In an overloaded swarm newcomers were quoted no queue by peers with 10 to 40 s of work. Once late prompts were refused, 159 prefills were thrown away in one run, and output fell from 111 tokens a second to 55.

**Cause.** A hop that had no rows for 6 s lapsed, although those stood in the queue of the hop before. And a newcomer kept the rest of its chain for up to 14 s while it looked for one better hop.
Both counted as hoarding. After two such clients a peer believes nobody, and so queues no promise.

**Fix.** A busy peer waits up to 28 s for a prompt's rows (`server/claims.rs`). A newcomer that would be late gives up all its grants, and rests (`client/pipeline/deadline.rs`). See [the journal](../full-swarms.md).

**Test.** `only_a_busy_peer_keeps_a_prompt_s_place_while_its_rows_queue_upstream` in `crates/protocol/tests/strangers/shares.rs`, and
`test_a_crowd_of_prompts_is_served_in_time_or_refused_before_it_is_begun` in `tests/test_first_tokens.py`.

**Cost.** A stranger's false promise can stand in a busy peer's queue for up to 28 s, and not 6. A peer that such promises have closed falls idle, and is then as strict as before.
