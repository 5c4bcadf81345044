# `relay chat` forgot its conversation for good while the large holder restarted

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A question came a second after the only large holder had been stopped. Two of three exchanges were dropped, with no event under `--json`, and stayed dropped once it was back.

**Cause.** The refusal that names the swarm's room cut the only copy of the messages.

**Fix.** Only that prompt is cut, and a `left_out` event says so. That one answer is still made from the shorter prompt.

**Test.** `a_chat_goes_on_in_a_swarm_with_less_room_than_the_model_has` in `crates/relay/tests/swarm/commands.rs`.

**Cost.** None.
