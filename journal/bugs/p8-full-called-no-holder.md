# P8. A full swarm tells verified requests that a block lacks a holder

**Status:** fixed

**How it showed.** Every block has two holders, with spans that overlap unevenly. 21 to 38 of 200 verified requests are refused with `verifying needs
one more holder of blocks 2..8`, where the swarm is only full.

**Cause.** The route steps around a full peer, and so takes both holders of some blocks. `Verifier::starved` (`protocol/src/client/verify/`) then
finds that the witness may use neither, and `Verifier::explain` turns `Busy` into `NoWitness`. It asks what this split of the peers lacks, and not
what the swarm lacks.

**Fix.** `Verifier::missing_holder` counts each block's live holders, full or not. `NoWitness` is given only if some block has fewer than the session
has chains. That also holds for the requests that a client holds back for the sake of such a session.

**Test.** `a_full_swarm_refuses_verified_requests_as_busy` in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, with every request verified, on 6 fresh seeds each: the test's world, with round trips of 200 ms, and with 20 clients. None of some
7,000 refusals spoke of a missing holder. The case that first showed it holds as processes too.

**Cost.** None.
