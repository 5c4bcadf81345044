# A newcomer goes on unverified while an older answer waits for a second holder

**Status:** open (admission)

**Only** in rare cases.

**Found by** the fuzzer: seed 1116 with `--liars --where-possible`, in about one draw in 40 of its world.

**How it showed.** Block 8 was left with one holder. An answer under way waited 68 s for a second, under `capacity`. Another client's request came meanwhile, and was served with that block unverified.

**Cause.** Read from the history, and not traced: the older answer had met liars while that holder was in one of its chains. A dispute between two chains was held against all their peers, so it would not leave this one unchecked.
The newcomer's client knew nothing against it.

**Tried.** With [witnesses](../receipts.md) a dispute is held only against the peers of the blocks that differ. That makes it rarer. A client that has a reason to distrust a block's last holder still waits while others do not.

**Test.** `no_newcomer_passes_a_verified_answer_that_waits_for_a_holder` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. It tries many draws.

**Known issue.** After a dispute, an answer may wait for a second holder of a block while other clients' requests are served with that block unverified.
