# A repair passed over a copy that had filled since its last status

**Status:** fixed

**How it showed.** In traces of the long waits of `agents`. One session began a replay of 40,683 positions beside a standby whose last word, of 1,935 rows, was 129 tokens old.

**Cause.** A standby reports when it has caught up, and otherwise only every 10 s. The repair's plan went by that figure, and the true one, which came a round trip later, set off no new plan.

**Fix.** During a repair, a copy that turns out to have many more rows is news (`on_status` in `protocol/src/client/pipeline/events.rs`).

**Test.** `a_repair_turns_to_a_copy_that_has_filled_since_its_last_status` in `protocol/src/client/pipeline/standbys.rs`.

**Cost.** One more plan for each such copy.
