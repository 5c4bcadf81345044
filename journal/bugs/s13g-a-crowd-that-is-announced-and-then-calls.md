# S13g. A crowd that is gossiped about and then calls once is passed on for minutes

**Status:** open (strangers)

**How it showed.** In an attack on [S13e](s13e-a-crowd-that-calls-once.md). One stranger gossips each of 1,000 adverts just before that identity pings the peer, all from one address, and
none ever answers. The peer names 969 after 30 s and 819 after 3 minutes, as before that fix. So it does, with no gossip, if the crowd calls from 100 addresses, ten from each.

**Cause.** `Member::handle_call` notes a caller only if its own message made it live, and the gossip had done that. Having called, it is no longer a rumour either, so neither check of crowds
looks at it. And fewer than 16 callers from one address are never checked.

**Tried.** Nothing yet. Left to try: note a caller also when it was a rumour until its message, and sample the recent callers of all addresses together.

**Test.** `so_is_one_that_is_gossiped_about_just_before_it_calls` in `crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** A stranger at one address who gossips about hundreds of identities, and has each call once, can make a peer name them to its clients for minutes, which can delay their sessions.
