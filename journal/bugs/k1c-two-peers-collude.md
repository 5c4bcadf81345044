# K1c. Two peers that tell the same lie get it past `--verify`

**Status:** open (answers)

**How it showed.** A hop and its witness forge the same rows. Their receipts agree, and the session ends normally, with another digest.

**Cause.** Peers count as independent if their keys differ, and keys are free. So one machine that comes back with a new key can also [confirm its own held token](../receipts.md).

**Tried.** No fix is possible while anybody may join. Whatever number of chains must agree, one person can run that many peers, and make them the
fastest. If they are a block's only holders, the client sees just what it would see of honest ones. Demanding different addresses only sets the price
at a second address, and would shut out friends behind one router. Drawing the witness at random lowers the odds to the liar's share of the
identities, which the liar chooses.
The same goes for the default of a public swarm, which verifies in the same way.
What could be done is done: a witness is [sought at another address](../liars.md) than its hop's.

**Test.** `two_peers_that_tell_the_same_lie_change_no_token_of_a_verified_session` in `crates/protocol/tests/strangers/holdups.rs`, expected to fail.

**Cost.** None.

**Known issue.** Two colluding peers, a hop and its witness, can change a verified session's tokens, and one person with two addresses can run both. Only a private swarm of
people whom you trust rules that out.
