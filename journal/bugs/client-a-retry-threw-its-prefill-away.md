# A retry after a hang-up computed its prompt again

**Status:** fixed

**How it showed.** On an idle swarm, a caller hung up in a prompt of 6,000 tokens and asked again. With 20% done on one of three equal peers, or 88% on the only one, nothing was reused.

**Cause.** The peer's load still counted the session that had hung up. So the planner preferred an idle peer, or the check for a late start turned the chain down, which frees its KV cache.

**Fix.** A replica that goes on with such a prefill is priced by its peer's quote alone, and its chain is never turned down.

**Test.** `test_a_stream_that_waits_has_events_and_a_caller_who_asks_again_goes_on_where_it_was` in `tests/test_coding_agents.py`.
