# P9a2. A verified prompt that loses its second holder is told only `progress`

**Status:** fixed

**How it showed.** In the audit's `drawn:411`, after [P9a](p9a-wrong-word-before-the-first-token.md) was fixed. A verified request had both chains, and then some block had only
one holder for 19 s. It was told only `progress`, and was refused as `busy` after 28 s. With two holders, of which one is killed in the prefill, the first word of it
comes after 28 s, at 8729bcd too.

**Cause.** Before its first token a session was told only of a hole, or, after 28 s, of a refusal by the holders. A block with one holder is neither. And if the
second came back too late for the prompt, nothing remembered why it was late.

**Fix.** Once a block has lacked a second holder for 4 s, the prompt is told so, as [a session under way](p9b-verified-capacity.md) is, and `progress` again when that
is over. One that is refused within 4 s of that is refused `no_holder`, unless a holder has said that it is full.

**Test.** `test_a_verified_prompt_is_told_when_only_one_holder_is_left` in `tests/test_faults.py`, and `a_verified_prompt_is_told_which_blocks_lack_a_second_holder` in
`crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, in 48 simulated runs: the route's or the witness's peer crashed, vanished, froze or restarted in the prefill, with round trips of 20 and 300 ms. Each prompt was told of the
lacking holder within 4.3 s, and of no other stall before that.

**Cost.** Such a prompt now counts as starving, and [a newcomer may pass it](p9a3-a-verified-prompt-is-passed.md).
