# W3b. At a heal, a newcomer can still pass starved sessions on a peer that none of them used

**Status:** open (admission)

**How it showed.** In the world of [W3](w3-k13-overtaken.md) with three holders abroad in place of one, 6 of 40 seeds have a newcomer that is served up to a second after the heal, before
a session that starved. With one holder and a round trip of 600 ms between the regions, 2 of 40 do. So do 7 of 32 seeds of the tests' `flapping.toml` once each cut is 0.7 s longer,
which is about as many as before. On the seed that was looked at, the newcomer asks during a cut and is served 4 s after its end.

**Cause.** By reading, not by a trace: fewer than three missing peers count as a cut only on a peer whose own client fell silent with them (`Absentees::on_cut_off_chain`). A peer that
served none of those sessions sees one ordinary exit. And on a long path a dial and a repair can take longer than `HEAL_TIME`.

**Tried.** Nothing yet. Counting one missing peer would delay first tokens by 3 s after every crash of a peer that holds the whole model. Peers would have to tell each other of their
silent clients.

**Test.** `after_a_cut_those_who_starved_go_first_on_a_peer_that_none_of_them_used` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** When a cut that had parted only one or two peers heals, a new request can be served a moment before sessions that starved beyond it.
