# S9. One client's decode steps filled every batch

**Status:** fixed

**How it showed.** A stranger opened a replica for each free page, and sent each two tokens at a time. One honest step shared its batch with 2,276 of
its rows, and a session on SmolLM2 went from 119 tokens a second to 2.7.

**Cause.** A batch took every waiting decode step, whoever it came from.

**Fix.** While another client uses the peer, one client's steps may take 16 times a batch's fixed cost, and one address's four such shares. The rest
wait for the next batch, in the order of their coming (`server/step_shares.rs`). The others' steps are still slowed by that share, and by one more for
each further address that a stranger has.

**Test.** `a_stranger_s_steps_do_not_fill_a_batch` in `crates/protocol/tests/strangers/claims.rs`.

**Attacked.** By reading only: a share is never zero, so each client gets a step into every batch while its address has room, and steps that wait go
first in the next.

**Cost.** A gateway with so many steps on a shared peer pays the fixed cost once more for each share, which is at most a sixteenth more compute.
