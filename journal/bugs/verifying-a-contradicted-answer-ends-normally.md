# An answer that a new holder has contradicted ends normally

**Status:** fixed

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** A faulty sole holder paused, and an honest successor contradicted its tokens. The answer went back to the faulty holder, and ended normally with wrong tokens: with one chain, with two, and in a private swarm.
An honest recruit was overruled likewise. Where the answer did not go back, it waited under `capacity` for good, as in the fuzzer's seed 7710166 with `--drafts --liars --where-possible`.

**Cause.** A chain that reproduced the tokens counted as proof, even if it went through the peer that had made them. And two holders' different answers to the test passed for a sign of several liars, which put every verdict off.

**Fix.** `client/verify/contradiction.rs`: a hop that another holder has contradicted is out, until a chain without it has reproduced the tokens or the other is shown to be wrong. See [the design](../contradictions.md).

**Test.** `an_answer_that_a_newcomer_contradicts_does_not_go_back_to_its_first_holder` and `no_answer_that_has_been_contradicted_waits_for_good` in `crates/lab/tests/simulation/faulty_holders.rs`, and
the tests from `an_heir_that_contradicts_the_answer_ends_it_soon` on in `crates/protocol/tests/strangers/successors.rs`.

**Cost.** A newcomer that computes wrongly ends a right answer, unless the test [convicts it](../true-answers.md).
