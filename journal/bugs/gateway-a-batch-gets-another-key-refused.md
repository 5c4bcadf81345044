# One line of a batch got another key refused

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** A batch had a prompt that took half a minute. Two of another key's six questions got 503 after 12 s, from a nearly empty swarm.

**Cause.** `has_room_for` counted the spare prompt among those that keep the peers busy. A session that the line refuses claims no room, so the batch did not give way.

**Fix.** Spare prompts count only against other spare ones.

**Test.** `nor_do_spare_prompts_that_are_being_read` in `crates/gateway/src/turns/line.rs`.

**Cost.** None.
