# P1. Queued requests hung for good in a whole and idle swarm

**Status:** fixed

**How it showed.** Of 36 requests that queued in a hole, 4 to 10 never got a token or an error, though newcomers were served at once.

**Cause.** Three things. A request that allows a long queue was not refused at 28 s if its holders were just leaving. After enough refusals it counted
as hopeless, which should have refused it, and so only made it stop asking. And no time-out ran before the first token
([C10](c10-l4-the-stall-timeout.md)).

**Fix.** A request that has no sound chain at 28 s is refused, whatever queue it allows (`client/session/first_token.rs`). One that has passed its
last chance, as when its client was frozen, is never hopeless, held back or refused. The fuzzer's new `--patient` asks as the commands and the gateway
do.

**Test.** `a_request_that_would_sit_out_a_long_queue_is_still_refused_in_time_while_its_only_holder_is_leaving` and
`a_request_that_can_no_longer_be_refused_keeps_asking_until_there_is_room` in `crates/protocol/tests/strangers/holdups.rs`.

**Cost.** Some requests are refused at 28 s that would have been served later.
