# A session returned to a peer that had held it up

**Status:** fixed

**How it showed.** A fast peer withheld its outputs, and was chosen again after each token and in the middle of the honest replay. On links with
delays the waits were 21 to 32 s, and 2,066 of 3,000 seeds had one of over 10 s.

**Cause.** There were three. Blame was kept by replica, ended at the next token, and began anew with a whole allowance when the replica came back into the
route. The planner adds up the replays of all new hops, so six of them were priced at 16 s where they took under 2, and the stuck peer was borne for half
of that. And whenever one of the six missed an answer, the session fell back on the stuck peer and closed what had been replayed so far.

**Fix.** `client/pipeline/holdups.rs` keeps by peer the time for which it has held the session up. That halves in 20 s, and ends only with a token through
that peer. A replica keeps what it has used of its allowance. Beyond a second, the price of a stuck peer grows with the cube of that time
(`planner.rs`). And a silent hop is given 1.5 s before the session falls back on a peer that has held it up (`Pipeline::way_round_awaited_until`).
[Four of those 3,000 seeds](client-a-long-way-round-is-overpriced.md) were mended later.

**Test.** `a_last_hop_that_withholds_its_outputs_on_jerky_links_holds_no_token_up_for_ten_seconds` and
`one_liar_in_a_sound_swarm_holds_no_token_of_an_ordinary_session_up_for_ten_seconds` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Attacked.** Independently, on 6,000 fresh sound worlds with one liar. In one (303012) a token took over 10 s, beside a liar that forges and leaves
again and again. That was not traced.

**Cost.** A peer that was only slow for a while is gone back to some tens of seconds later, and one that is slow for over a second is hedged sooner.
