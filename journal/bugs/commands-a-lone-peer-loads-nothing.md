# A peer that came back alone served nothing, though it had room for the whole model

**Status:** fixed

**How it showed.** In 11 of the [three friends' stories](commands-members-come-back-as-strangers.md), the first one back said that it offered all blocks, and loaded none in 60 s.

**Cause.** A peer chooses its blocks once it has seen its swarm, and nobody was there to show it.

**Fix.** A peer that starts alone and holds the whole model has nothing to choose, and loads at once (`Peer::start_alone`). Any other still waits for company,
since it is of no use alone and would choose blindly.

**Test.** `a_member_who_holds_the_whole_model_serves_it_after_a_power_cut_while_nobody_else_is_back` in `crates/relay/tests/swarm/friends.rs`.

**Attacked.** With the founder off and its old port taken, such a peer served after 8.5 s. Its own machine's client got an exact answer, and so did another machine's once the founder was back.

**Cost.** None.
