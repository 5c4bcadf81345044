# P9b. Verified sessions are told `capacity` beside ample room

**Status:** fixed

**How it showed.** While one of a block's two holders is away, verified sessions are told `repairing`, and after 8 s `capacity`, with the caches
nearly empty.

**Cause.** The lack of a holder that a chain may use was counted as a queue of no length, and a repair that has met a queue is called `capacity`. None of the
three reasons said what was lacking. But the promises name `capacity` for this wait, and clients and checks know only those three.

**Fix.** A lack of holders is a stall of its own, `Stall::NoWitness`, with the blocks that need one more. It is told once the lack has lasted 4 s, as a hole is, and gives
way to `repairing` when each side can have a holder that has not lied. (A first version gave way as soon as a liar was let take the test again, and 4 of 9,000 seeds of the fuzzer had a long wait that they had not had.) It also covers an ordinary session whose dispute nobody can decide. In JSON its `reason` stays `capacity`, and it has
`"lacks":"holder"`. The commands and the dashboard say that verifying needs one more holder of those blocks, and no longer speak of room.

**Test.** `a_verified_session_that_lacks_a_witness_is_not_told_that_room_is_short` in `crates/lab/tests/simulation/notices.rs`. Its earlier form forbade the word `capacity`,
which promise 23 demands. It now demands that each session is told the blocks that lack a holder, and never that room is short.
`test_a_verified_prompt_is_told_when_only_one_holder_is_left` in `tests/test_faults.py` checks the field in JSON, and
`test_a_verified_answer_that_has_lost_its_second_holder_names_the_blocks_to_host` in `tests/test_dashboard.py` the dashboard's words. The page itself never asks to verify, so that test adds the field to its request.

**Attacked.** Independently, with round trips of 250 ms on the real transport, on 30 fresh seeds. No notice broke a promise, and the waits were as long as before. The new test was reviewed, and is as strict as the old.
In the audit, with real processes, all 134 notices of a lacking holder were true.

**Cost.** A change of interface: a new field in `stalled` events, and a new variant of `Stall`. A client that reads only `reason`, the lab's history and the gateway's
`stalls_total` still see `capacity`, now after about 5 s in place of 8. So the lab counts such a session as starving sooner: on the fuzzer's
seeds `2106000..2114000` a newcomer passed a starving session on three, where it did on one. Both new ones are verified sessions that lacked a holder which a newcomer could use.
