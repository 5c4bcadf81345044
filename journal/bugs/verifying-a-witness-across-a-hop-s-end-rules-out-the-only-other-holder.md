# After a migration, an answer waited four minutes for a witness that it could have had

**Status:** fixed

**Found by** the gate: `friends-defaults`, seed 4, with the real transport.

**How it showed.** One answer waited 237 s under `capacity`, and 18 newcomers were refused meanwhile.

**Cause.** An old witness lay across the end of a new hop, so two hops made one stretch. The only other holder of the first hop's blocks was the second hop's peer, which may be no witness in its own stretch.
The search took that holder away, and not the old witness, and then found no chain.

**Fix.** A search that fails so is made again among the witnesses that lie within one hop. That seed then refused 3.0% for 11.9%, and its longest pause was 60.1 s.

**Test.** `a_witness_across_a_new_hop_s_end_gives_way_to_the_only_other_holder_of_some_blocks` in `crates/lab/tests/simulation/witnesses.rs`. It fails on each of six draws without the fix.
