# W3b. At a heal, a newcomer can still pass starved sessions on a peer that none of them used

**Status:** fixed

**How it showed.** In the world of [W3](w3-k13-overtaken.md) with three holders abroad in place of one, 6 of 40 seeds have a newcomer that is served up to a second after the heal, before
a session that starved. With one holder and a round trip of 600 ms between the regions, 2 of 40 do. So do 7 of 32 seeds of the tests' `flapping.toml` once each cut is 0.7 s longer,
which is about as many as before. On the seed that was looked at, the newcomer asks during a cut and is served 4 s after its end.

**Cause.** Three. Fewer than three missing peers counted as a cut only on a peer whose own client fell silent with them (`Absentees::on_cut_off_chain`), so a peer that
served none of those sessions saw one ordinary exit. A newcomer that was held back opened a standby, which nothing held back, and hedged to it: that was so on each of three seeds that were traced. And on
a long path a dial and a repair take longer than `HEAL_TIME`.

**Fix.** One or two missing peers also count if no node that is up lies within 60 ms of them: a whole region has gone, which an ordinary exit seldom looks like. The standby of a session that has had no token
waits as its hop does. And the wait is a SYN's period and seven round trips to the missing peers, from 3 to 6 s. No message has changed.

On 40 seeds each, those with a newcomer that went first fell from 6 to none with three holders abroad, from 37 to none with twelve, and from 2 to none on the long path.

**Test.** `after_a_cut_those_who_starved_go_first_on_a_peer_that_none_of_them_used` and the test after it in `crates/lab/tests/simulation/admission.rs`.

**Attacked.** Independently, on 20 fresh seeds each, with six holders abroad. At a round trip of 400 ms, seeds with a newcomer that went first fell from 11 to none. At 50 ms they
stayed at 5, which was [W3c](w3c-a-cut-between-near-regions.md), since fixed.

**Cost.** If the only peer of a region held the whole model and vanishes, first tokens take 3 to 6 s longer for up to four minutes. A stranger can bring that about with one invented peer, where it needed three.
