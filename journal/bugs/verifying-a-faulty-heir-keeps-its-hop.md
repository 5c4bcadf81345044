# A faulty heir keeps the hop of a sole holder that was only paused

**Status:** fixed

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** A sole holder was paused for 3 s, and its heir computed wrongly. The answer waited under a false `capacity`, long after the first holder was back.

**Cause.** Contradicting the tokens was no reason for a sole holder to give way. Nor did it count as a party to those disputes, since it is in both chains.

**Fix.** A successor that no token rests on is a party, and gives way: first to the holder of the last token, and else to another that has been in no dispute. Until then the notice says that a holder is lacking.

**Test.** `an_heir_that_contradicts_the_answer_gives_its_hop_back` in `crates/protocol/tests/strangers/successors.rs`.

**Cost.** One honest successor no longer disproves the tokens of a liar that has gone. As in an ordinary session, that takes a second, and the answer waits meanwhile.
