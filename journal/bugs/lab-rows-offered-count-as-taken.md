# The check of routes took rows that a hop had been offered for rows that it had taken

**Status:** fixed

**How it showed.** The fuzzer's seeds 3115015 and 3114488 had a false route at 7f485e4. Their traces show that each token came through the route that was shown.

**Cause.** The checker's (`lab/src/sim/trails.rs`). Rows between two hops on one peer pass in no message, so it gives such a neighbour each row that nobody else gave. But it counted as given a row
that an earlier source had sent and the hop had not taken, and all that a client had asked of a parent, where the peer forks only whole pages.

**Fix.** A hop's status says which rows it lacks. Those are no longer put down to its parent, nor to the sources before its neighbour.

**Test.** `a_row_is_an_earlier_source_s_only_if_it_was_taken_from_that`, in the same file. Both seeds then pass, and 3103700, whose route is [truly false](k1e-a-replay-s-last-step-runs-over.md), still fails.

**Attacked.** The change was reviewed independently, with [K1](k1-a-departed-hop-changes-tokens.md)'s fix switched off. On seeds `3910000..3911200` the check found false routes on the same 201 with it as without it.
It only takes sources away from a row, so a route can newly pass only between two hops on one peer. There it now trusts the peer's own count of its rows.

**Cost.** A look-up for each status in a simulation.
