# A stranger closed a peer by promising one long replay after another

**Status:** fixed

**How it showed.** A stranger opened a repair for the whole KV cache, sent one token, and started afresh before its 30 s were up. An idle peer refused 20 of 20 newcomers
and 20 of 20 repairs. A replica can also start afresh by becoming a standby for a moment, and a client that sends no row at all is forgiven for one token elsewhere.

**Cause.** Each admission began a new trial, and nothing was remembered of the last.

**Fix.** Room that stands empty for a replay is charged to its address, in positions times seconds, and each row that comes pays for 5 minutes of one position
(`Promise::debt` in `server/promise.rs`). Once an address owes 8 s of the whole KV cache, its new replays are believed only as far as their rows come. They are not refused.
The rows of its other sessions count, so a gateway's finished replays pay for those that it gives up. A debt is forgotten 10 minutes after it last grew.

**Test.** `a_stranger_that_keeps_promising_new_replays_does_not_close_a_peer` and `no_way_of_starting_a_replay_afresh_closes_a_peer_for_long` in
`crates/protocol/tests/strangers/claims.rs`. `a_gateway_that_gives_up_nine_replays_in_ten_is_still_kept_room_for` guards the honest case.

**Attacked.** Two ways still had an idle peer refuse 20 of 20 newcomers and repairs. A replay that was shrunk to one position, and never closed, was never charged. And a session of one
token could promise to grow to the whole KV cache at once. Now a replay that has been given up counts while it is still open, rows that are overdue by a session's own pace are charged
like a replay's, and a debtor's growth is believed only as far as its rows bear out: `replays_that_are_given_up_and_never_closed_do_not_close_a_peer_for_long` and
`a_stranger_that_keeps_promising_to_grow_at_once_does_not_close_a_peer`.

**Cost.** A client that shares its address with such a stranger, as all who come by circuit do, has room kept for ten times the rows that it has sent, and not for all at once.
Each new address is believed anew, and a stranger that sends the rows [can still fill a peer](peer-cheap-sessions-fill-a-peer.md).
