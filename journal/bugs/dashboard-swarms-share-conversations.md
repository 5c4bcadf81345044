# One swarm's conversation was sent on to a gateway's other swarm

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** With `--also`, `/swarms/2/` opened the last conversation of `/`, and Send passed all of it on.

**Cause.** The pages have one origin, and so one storage.

**Fix.** A conversation notes its swarm's number, and a page offers only its own. Those from earlier releases are the first swarm's.

**Test.** `test_a_conversation_is_not_offered_to_a_gateway_s_other_swarm` in `tests/test_dashboard_truth.py`.

**Cost.** Conversations follow the swarms' order, not their models.
