# K10b. Peers gave up the KV caches of sessions beyond a cut

**Status:** fixed

**How it showed.** `cuts::so_does_it_where_peers_choose_their_blocks` failed after unrelated changes. With the real transport, its cut of 30 s took 3.2
to 4.8 s to heal on 8 of 40 seeds.

**Cause.** A peer makes no optional move while a session is stalled on it. But real connections break 8 s into a cut, and the leases of their
replicas end 5 s later. The peer then took itself for idle, and moved for a small gain, since half of the swarm seemed to be gone. At the heal its
sessions had to replay across the regions, on new connections.

**Fix.** While so many of its clients are silent that it takes that for a cut (`server/absentees.rs`), a peer moves only to close a hole.

Of the same 40 seeds, 2 are left, with 3.2 and 4.4 s. The longer was traced: a peer on the clients' side had moved, where that side lacked blocks, and
600 rows had to cross a path of 200 ms. That is within the 10 s that are promised, but not within the test's 3 s, so about one change in twenty that
reshuffles the world will still fail that test. Keeping standbys that had not yet reported a row left 1 seed of 40, which may be chance, and was not kept.

**Test.** `a_peer_keeps_its_blocks_for_sessions_that_are_beyond_a_cut` in `crates/lab/tests/simulation/cuts.rs`.

**Attacked.** Not yet.

**Cost.** A peer that three clients with a tenth of its replicas have left without a word makes no optional move for up to five minutes.
