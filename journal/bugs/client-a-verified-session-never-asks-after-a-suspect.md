# A verified session waited for good for a holder that one lost answer had made a suspect

**Status:** fixed

**How it showed.** In 1 of 20,000 fresh random worlds (seed 314650), before its liar had said anything. One side's only peer died. Every block still had two live holders, but one
of them had missed an answer earlier. The session never had another token.

**Cause.** Without the suspect, the holders could not be shared out into two chains. And the side that waited asked only after the holders of the first blocks that it lacked.

**Fix.** When the holders do not suffice, the session asks after the silent holders of all blocks (`partition_if_starved` in `client/verify/disputes.rs`).

**Test.** `a_verified_session_that_lacks_a_second_chain_asks_after_the_suspects_of_all_blocks` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Attacked.** Independently, in about 2,500 fresh verified random worlds in which up to four peers at a time also fall silent for 0.5 to 9 s, up to three times.
None hung, and no token was wrong. Nor did 600 fresh seeds of the fuzzer with `--liars` fail.

**Cost.** More probes of suspects while a verified session lacks holders.
