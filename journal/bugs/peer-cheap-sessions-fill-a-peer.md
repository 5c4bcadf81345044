# A stranger can fill a peer with sessions that cost it next to nothing

**Status:** open (strangers)

**How it showed.** While S3 was being fixed. A stranger opens a repair for the whole KV cache, sends one token, and starts afresh before its 30 s are
up. Or it keeps a session in each page, with a token every 3 s. An idle peer refuses 20 of 20 newcomers and 20 of 20 repairs.

**Cause.** Each of those replicas looks like an honest one: a repair that has just begun, or a slow session. A peer never evicts a running session for
another, and the share of a half holds back only what calls itself new.

**Tried.** One replica with a token every 3 s no longer does it for over 30 s (`server/promise.rs`). Left to try: hold an abandoned replay against its address, and let a
repair evict from an address that has over half of the KV cache. Both need care, as a gateway's honest sessions all come from one address, and they
would not stop a stranger with several addresses.

**Test.** `a_stranger_that_keeps_promising_new_replays_does_not_close_a_peer` and `a_slow_session_in_every_page_does_not_close_a_peer` in
`crates/protocol/tests/strangers/claims.rs`, both expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger with little bandwidth can fill a peer with slow sessions, so that it refuses new sessions and repairs.
Sessions that already run there go on.
