# A stranger can fill a peer with sessions that cost it next to nothing

**Status:** open (strangers)

**How it showed.** While S3 was being fixed. A stranger keeps a session in each page of a KV cache, with a token every 3 s. Or it sends one prompt of 7,792 tokens to a cache of 8,192,
and then a token every 3 s. An idle peer refuses 20 of 20 newcomers and 20 of 20 repairs.

**Cause.** Each of those replicas is a real session, only slow. An honest gateway in a swarm of CPUs has the like, all from one address. A peer never evicts a running session for
another, and the share of a half holds back only what calls itself new.

**Tried.** Room that is only promised is now charged for: a replay that [trickles](peer-a-long-replay-loses-its-room.md), or that
[starts afresh](peer-fresh-promises-closed-a-peer.md), no longer closes a peer. For room that is really held, three rules were thought through, and not built:

- To let a repair evict from an address that has over half of the KV cache. Anybody may call a replica a repair, so a stranger could then stop half of a gateway's running
  sessions, which today it cannot touch.
- To hold that address's repairs to the half as well. One refused stranger would then keep a gateway's sessions from failing over, and the long prompt needs no repair.
- To count no replica that has outgrown its own stated length, as those in the first test have. The stranger would state 64 positions, at no cost.

Any rule that frees room at the peer takes it from an honest client that does the same. It would take identities or tokens that cost something.

**Test.** `a_slow_session_in_every_page_does_not_close_a_peer` and `a_long_prompt_and_then_a_token_now_and_then_do_not_close_a_peer` in
`crates/protocol/tests/strangers/claims.rs`, both expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger with little bandwidth can fill a peer with slow sessions, so that it refuses new sessions and repairs.
Sessions that already run there go on.
