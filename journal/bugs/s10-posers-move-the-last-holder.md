# S10. Strangers could make the last holder of some blocks move away

**Status:** fixed

**How it showed.** A stranger with no weights advertised a sole holder's span, answered its pings, and gossiped two invented holders. The holder moved
within 5 s, and the hole lasted 41 s, of which the stranger stayed for 10.

**Cause.** A pong was taken as proof of holding.

**Fix.** [S1b](s1b-one-drain-in-vain.md) ended the attack as it was found, but not one by several identities that each answer pings. So a peer now gives up
a block only for holders that have passed a [challenge](../../docs/PROTOCOL.md#challenges): a known-answer test on an input of its own, which it computes too.
A poser cannot have a true holder work out the answer. The input follows from the asker's id, and no replica takes rows that look like it.

A stranger who has fetched the blocks passes, and may then leave. No test can tell it from honest holders that crash together, and SECURITY.md says so.

**Test.** In `crates/protocol/tests/strangers/false_adverts.rs`: `a_stranger_who_says_it_holds_blocks_does_not_make_their_last_holder_move`,
`several_strangers_who_answer_pings_and_compute_nothing_do_not_make_the_last_holder_move`,
`strangers_who_pass_a_challenge_on_to_a_true_holder_do_not_make_the_last_one_move` and `no_peer_computes_a_challenge_s_input_as_a_session`. Honest use:
`holders_that_compute_its_blocks_do_let_a_peer_move` and `a_flood_of_challenges_gets_few_answers_and_crowds_nobody_out`.

**Attacked.** By reading, no way was found to have a true holder answer another's challenge. Posers that said they were loading, draining or about to come, in twelve
combinations, made the last holder neither move nor drain. But [posers still keep a hole open](s10b-posers-keep-a-hole-open.md). And 80 addresses that kept
challenging a holder left 0 of 20 honest challenges answered. It now keeps 1,024 waiting, and addresses take turns: `a_flood_of_challenges_from_many_addresses_crowds_nobody_out`.

**Cost.** Before a peer's first move, it and up to four holders of each of its blocks compute two positions. If that takes over 1.5 s, the move waits for another
review. A flood of challenges can take a tenth of a peer's time. No encoding changes, but the top bit of a test's stamp has a meaning: an older build gives a wrong
answer to a challenge, so it serves as ever, but no peer gives up a block on its word.
