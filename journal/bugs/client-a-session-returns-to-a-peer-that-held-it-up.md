# A session returns to a peer that has held it up

**Status:** open (strangers)

**How it showed.** A fast peer withheld its outputs, and was chosen again after each token and in the middle of the honest replay. On links with
delays the waits were 21 to 32 s. Of 2,000 random ordinary worlds with no other fault, none had a wait of 10 s.

**Cause.** Blame is kept by replica, and ends at the next token. A new replica on the same peer starts with a whole allowance.

**Tried.** Only traced. Left to try: keep by peer the time for which it has held the session up, add to it, and let it fade slowly.

**Test.** `a_last_hop_that_withholds_its_outputs_on_jerky_links_holds_no_token_up_for_ten_seconds` in
`crates/protocol/tests/strangers/random_worlds.rs`, expected to fail.

**Cost.** None.

**Known issue.** On an uneven network, a fast peer that withholds its outputs can pause a session again and again, for over 10 s each time. Anybody in
a public swarm can be that peer. The tokens stay right.
