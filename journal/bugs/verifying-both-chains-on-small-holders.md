# With several small holders, verified answers starved after a large one's loss

**Status:** fixed

**Found by** an independent test of [the places for second chains](verifying-no-room-for-the-second-chain.md).

**How it showed.** Holders of 8,192, 8,192, 2,048 and 2,048 positions let five answers in, and a large one crashed. Two waited for 90 s.

**Cause.** There were two. The count of places assumed that each replica on a small holder has its twin on a large one. A session with both chains on small holders takes two of their places.
And a session that migrated to a warm standby asked for it as a repair, since that had caught up already. It so passed the count, and a newcomer then took the places that it had left.

**Fix.** The holders' shares allow for the worst pairing (`server/second_chain.rs`). A verified session that migrates asks its standby in the migration's own class first (`must_apply_for_target` in `client/pipeline/reconcile.rs`).

**Tried.** Five swarms of four or five holders, at two speeds and on eight seeds. With the count alone, an answer starved in 23 of those 80 runs. With both changes one did, which was not traced.
Sessions with one chain migrate as before. A refused standby must be opened again, and what that would cost a full swarm in copies was not measured.

**Test.** `so_do_they_however_their_chains_are_paired` in `crates/lab/tests/simulation/public_repairs.rs`, and those in `server/second_chain.rs`.

**Cost.** That swarm takes three such answers where it took five. Four equal holders give verified sessions two thirds of their KV cache where it was three quarters, and many holders lose next to nothing.
