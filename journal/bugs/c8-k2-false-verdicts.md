# C8, K2. One peer could end a session with the false verdict that its tokens were not to be trusted

**Status:** fixed

**How it showed.** A wrong replay of part of a hop, or a false report of a mismatch, ended an ordinary session with `Disproved` or, after 8 s,
`Contradiction`. Every delivered token was right, and honest holders were idle.

**Cause.** Only the last writers at the disputed boundary were doubted, so the culprit could be in the fresh chain too, whose word was final. And a
session gave up once the doubted left it without a chain.

**Fix.** `client/verify/doubts.rs`. Every peer that could have caused a dispute is doubted: all upstream of it, and the reader that reported it. The
session does without the most doubted, as far as the swarm can spare them, and tries the others again, the accused among them. `Disproved` needs
disputes that share no peer, which one liar cannot bring about. Until then the session stalls, and it ends with `Contradiction` only at its stall
time-out.

**Test.** The four tests from `a_wrong_replay_of_part_of_a_hop_does_not_disprove_right_tokens` on, and
`a_session_that_is_left_with_a_liar_stalls_and_goes_on_when_another_holder_comes`, in `crates/protocol/tests/strangers/holdups.rs`.

`an_ordinary_session_says_so_when_its_tokens_prove_wrong`, in the lab's `liars.rs`, had demanded the end after 8 s. That half is now
a test of a stall, and since [answers that are contradicted end](../contradictions.md), `with_nobody_to_decide_it_soon_says_so_too_without_a_further_token`. The first change was reviewed independently. It has the same faults, and the half that stays is unchanged.
The new half also forbids any further token. The error at the stall time-out, which it no longer waits for, is tested in `holdups.rs`.

**Attacked.** Random worlds with one liar (`crates/protocol/tests/strangers/random_worlds.rs`) never brought `Disproved` or `Contradiction` on right
tokens. They did bring [a false verdict on the model](client-a-nan-beside-a-silent-holder.md).

**Cost.** A session whose only honest holder is paused waits for it, beside a liar: 16.3 s in the audit's `deceived:201`, where it used to end.
Where the tokens really are wrong, and some block has no holder outside the dispute, the user is told `capacity` until the stall time-out,
and not of the disagreement after 8 s. Meanwhile the session is replayed again and again, with rests of up to 4 s.
