# K10b. Peers gave up the KV caches of sessions beyond a cut

**Status:** fixed

**How it showed.** `cuts::so_does_it_where_peers_choose_their_blocks` failed after unrelated changes. With the real transport, its cut of 30 s took 3.2
to 4.8 s to heal on 8 of 40 seeds.

**Cause.** A peer makes no optional move while a session is stalled on it. But real connections break 8 s into a cut, and the leases of their
replicas end 5 s later. The peer then took itself for idle, and moved for a small gain, since half of the swarm seemed to be gone. At the heal its
sessions had to replay across the regions, on new connections.

A second way was a move that had been decided in the cut's first seconds, before any session counted as stalled. The drain then ran out on
sessions that could not migrate.

**Fix.** A peer moves only to close a hole while so many of its clients are silent that it takes that for a cut (`server/absentees.rs`), or for a minute
after the lease of any one that has KV cache there. It gives up a drain as soon as that is so, or a session stalls (`placement/mod.rs`).

Of 80 seeds [one was left](k10c-an-orphan-beyond-a-cut-is-dropped.md), where 9 had been. Three others, as before, have a first token after over 30 s, for a prompt that the cut met in its prefill.
Keeping standbys that had not yet reported a row made no clear difference, and was not kept.

**Test.** `a_peer_keeps_its_blocks_for_sessions_that_are_beyond_a_cut` in `crates/lab/tests/simulation/cuts.rs`, and
`a_peer_whose_sessions_stall_while_it_drains_stays_for_them` in `crates/protocol/src/placement/tests.rs`.

**Attacked.** Independently, on twelve fresh seeds each, before and after. The test's world healed within 2.7 s on all, against 5.4 s. With all sessions on
one client nothing was gained: the longest was 4.2 s against 3.0 s, and after a cut of 120 s one seed took 13 to 14 s either way, which was not traced.
It no longer shows: with one client, the real transport and that cut, seeds 1 to 30 all heal within 2.7 s.

**Cost.** A peer that three clients with a tenth of its replicas have left without a word makes no optional move for up to five minutes. One such client puts it off for a minute.
