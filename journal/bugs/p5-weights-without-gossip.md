# P5. Under `--no-gossip`, volunteers waited for their weights for good

**Status:** fixed

**How it showed.** With OPERATING.md's three bootstrap nodes, of which the first has the file, a volunteer that joined by the second said `waiting for a peer that has block 9` for ever.

**Cause.** Sources of weights are found by a survey of the swarm, and without gossip that reads only the DHT. A peer without blocks wrote nothing there.

**Fix.** A peer that was given the model's files or their URL, and holds no blocks, writes its advert under the DHT's first key every 30 s (`net/src/weights/seeder.rs`).
It does so with gossip too, since its volunteers may run without.

**Test.** `without_gossip_a_volunteer_finds_a_founder_that_has_the_files_and_no_blocks` in `crates/net/src/weights/tests.rs`.

**Attacked.** The first bootstrap node was killed, and came back under a new identity while a volunteer waited: that served 2.4 s later. With the file at a holder of just one block, a volunteer had all eight after 5 s.

**Cost.** One more advert in the DHT for each such peer. No format changed.
