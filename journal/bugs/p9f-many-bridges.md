# P9f. A session can wait over 10 s where no peer reaches any other

**Status:** open (waits)

**How it showed.** In random worlds, all links between peers were cut after the first token, and the client reached every peer. In 6 of 300 a token
then took over 10 s. With a liar, crashes and frozen peers as well, 17 of 4,000 worlds with random cuts took a minute for a token, ran out of time, or
were refused as `busy`. No token was wrong.

**Cause.** Not traced. Each boundary needs a [bridge](p9c-cut-between-peers.md) of its own, which goes up after its own time-outs, and a change of
route drops those that stand.

**Tried.** The fix of [P9c](p9c-cut-between-peers.md) mended a cut at one boundary. Left to try: have the client remember which peers cannot reach
each other, and bridge those at once.

**Test.** `a_session_whose_peers_reach_only_its_client_goes_on_within_ten_seconds` in `crates/protocol/tests/strangers/random_worlds.rs`, expected to
fail.

**Cost.** None.

**Known issue.** If the peers of a long chain cannot reach each other at all, although the client reaches them, a session can pause for over 10 s.
