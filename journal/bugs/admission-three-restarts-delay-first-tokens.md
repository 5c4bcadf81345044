# Three restarts made first tokens 3 s slower, for minutes

**Status:** fixed

**How it showed.** Three of six peers were killed 5 s apart, and each was started again at once, with a new key. First tokens went from 0.01 s to 3.5 s, for four minutes.

**Cause.** Their old names stayed in every table as down. Between them they held every block, so they passed for [a chain beyond a cut](w3-k13-overtaken.md), for whose sessions each newcomer waits.

**Fix.** A peer that is down does not count if a live one has the same blocks on the same machine (`cut_off_chain` in `protocol/src/membership/table/mod.rs`).

**Test.** `nor_does_a_chain_of_peers_that_have_started_again_under_other_names` in `crates/lab/tests/simulation/admission.rs`.

**Cost.** Peers behind one relay count as one machine, so a cut between two of those that have the same blocks may go unnoticed. Peers that come back with other blocks, or not at all, still delay newcomers.
