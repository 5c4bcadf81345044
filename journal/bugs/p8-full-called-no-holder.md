# P8. A full swarm tells verified requests that a block lacks a holder

**Status:** open (notices)

**How it showed.** Every block has two holders, with spans that overlap unevenly. 21 to 38 of 200 verified requests are refused with `verifying needs
one more holder of blocks 2..8`, where the swarm is only full.

**Cause.** The route steps around a full peer, and so takes both holders of some blocks. `Verifier::starved` (`protocol/src/client/verify/`) then
finds that the witness may use neither, and `Verifier::explain` turns `Busy` into `NoWitness`. It asks what this split of the peers lacks, and not
what the swarm lacks.

**Tried.** Only traced. The fix looks small: give `NoWitness` only if the live holders, full or not, cannot make two disjoint chains, and else keep
`Busy`.

**Test.** `a_full_swarm_refuses_verified_requests_as_busy` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** A full swarm can refuse a verified request with `no_holder` and ask for another holder, when it should say `busy`. Asking again later
works.
