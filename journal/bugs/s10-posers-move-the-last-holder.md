# S10. Strangers can make the last holder of some blocks move away

**Status:** open (strangers)

**How it showed.** A stranger with no weights advertised a sole holder's span, answered its pings, and gossiped two invented holders. The holder moved
within 5 s, and the hole lasted 41 s, of which the stranger stayed for 10.

**Cause.** A pong is taken as proof of holding.

**Tried.** Counting only holders that have answered towards a move (`placement/witnesses.rs`) ended the attack as it was found.
Identities that each answer pings would still do it.
The existing known-answer test would not help: its input is fixed, so a stranger can ask the victim and repeat the answer.
Left to try: a test on a fresh input that the mover chooses, which needs a new message and so a new version of the protocol. Even then a stranger who
has the weights could pass, and leave.

**Test.** `a_stranger_who_says_it_holds_blocks_does_not_make_their_last_holder_move` passes, and
`several_strangers_who_answer_pings_and_compute_nothing_do_not_make_the_last_holder_move` is expected to fail, in
`crates/protocol/tests/strangers/false_adverts.rs`.

**Cost.** None.

**Known issue.** In a public swarm, a stranger with no weights can pose as holders of some blocks, so that their last true
holder moves away. Sessions then stall until the stranger has gone. Peers that were given `--blocks` never move.
