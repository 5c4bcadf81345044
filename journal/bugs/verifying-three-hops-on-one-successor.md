# A successor that is given three hops of one chain refuses one for good

**Status:** fixed

**Found by** the fuzzer: seed 2072 with `--liars --where-possible --cache-ends --drafts`, in 2 of 150 draws.

**How it showed.** An answer with all blocks unverified lost a sole holder. Its blocks went to two successors, one of which had three separate hops. That peer refused one of them as `Backlogged` in each of hundreds of plans, and the answer stayed under `capacity`.

**Cause.** Successors are chosen block by block, and each block is reserved for its holder, so no plan can join the hops. Why the peer refuses was not traced. The session had no dispute.

**Fix.** A peer keeps two rows for each position of its KV cache, which is too few for three long replicas, and that was probably the refusal. A session now counts its replicas on a sole holder (`SoleHolders::room_on`).
The seed now passes in all 150 draws.

**Test.** `an_answer_whose_successor_has_three_of_its_hops_goes_on` in `crates/lab/tests/simulation/known_issues/seeds.rs`.
