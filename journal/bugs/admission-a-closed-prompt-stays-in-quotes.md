# A prompt that had been withdrawn stayed in its peer's quotes

**Status:** fixed

**How it showed.** In `smoke` a hundred times slower, a newcomer turned down one chain after another, and was refused after 14 s. A peer that had quoted it no queue quoted 9.8 s a moment later.

**Cause.** A spec announces its prompt to the uplink, and the announcement outlived its replica until the next tick. A newcomer that came back to a peer was so quoted its own prompt.

**Fix.** Closing a replica withdraws its announcement (`on_closed` in `protocol/src/server/uplink.rs`).

**Test.** `a_replay_that_was_announced_and_then_closed_is_in_nobody_s_quote` in `crates/protocol/tests/strangers/uplink.rs`.

**Cost.** None is known.
