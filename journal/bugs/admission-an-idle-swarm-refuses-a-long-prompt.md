# An idle swarm refused a long prompt after 28 s of progress

**Status:** fixed

**Found by** independent tests of the defaults and of the models.

**How it showed.** A lone prompt of 40 to 50 s was refused as `busy` when two thirds done: behind uplinks of 1 Mbit/s with no `--bandwidth`, and on a peer whose time went mostly to attention.

**Cause.** Whether a prompt is long by itself was judged only by its forecast, from adverts that overstate an unlearnt link and leave attention out. The prompt's own work then made its peers seem slowed or failed, so it counted as a short one that had been held up.

**Fix.** A session measures its prompt too (`protocol/src/client/session/own_time.rs`). It counts the time between advances that are at most 5 s apart, divided among the sessions on its busiest peer. Once that reaches 10 s, the prompt is seen through.

So is a lone prompt whose peer has really become slower, which a client cannot tell from the cost of attention. `so_has_a_prompt_of_six_seconds_that_is_held_up_once_it_has_begun` used to demand its refusal.
It now holds the same limit where that peer also serves two answers, and where it all but stands still. Its old world must end in an answer.

**Test.** `a_lone_prompt_that_advances_steadily_on_a_peer_that_has_slowed_is_seen_through` and `idle_peers_that_have_yet_to_learn_their_uplinks_see_a_long_prompt_through` in `crates/lab/tests/simulation`. Without the fix, the second refuses on 4 of its 10 seeds.

**Cost.** Such a prompt has its first token after 30 s, with `progress` until then.
