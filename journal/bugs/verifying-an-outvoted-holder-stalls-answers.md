# An outvoted holder beside one sound holder stalls answers

**Status:** fixed

**How it showed.** Two holders outvoted a faulty third in the known-answer test, and one of the two left. Answers at a public swarm's default then waited for a second holder for as long as the faulty one stayed.
On real processes the same showed with only two holders, of which one turned faulty in mid-run and was convicted by the answers that both had given before.

**Cause.** Two strangers could frame an honest holder, so one that only others have outvoted still counts as a second holder. No session may use it, and none goes on without it.

**Fix.** A session with [witnesses](../receipts.md) that lacks a holder has its client work out the answer that the convict got wrong. If that proves it wrong, the block goes on unverified, after a pause of about 6 s.
Under `--verify` it still waits.

**Test.** `an_answer_goes_on_with_one_sound_holder_beside_one_that_has_been_outvoted` in `crates/lab/tests/simulation/faulty_holders.rs`.
