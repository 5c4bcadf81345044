# A request ended normally with results of a peer that its gateway had convicted meanwhile

**Status:** fixed

**Found by** an independent test of verified sessions.

**How it showed.** Of 900 prompts in one request, a faulty sole holder answered about 340, and was then convicted. The request got 200. Likewise a stream whose reader lagged ended normally at its stop string, although its session had heard of the conviction.

**Cause.** Only a session that is still open is failed for its peer, and only at its own end. The gateway forgot finished sessions, and dropped one at a stop string or a finished grammar with its news unread.

**Fix.** `session/reliance.rs` keeps the peers that a request's finished sessions rest on, and when any session last named a peer a liar. Each session's end checks the one against the other, also where the gateway ends it. At first that was checked only when a further choice ended well, so a request whose last holder was convicted waited for another until its stall time-out. It is now also checked at each conviction, stall and refusal.

**Test.** The tests of convictions in `tests/test_faulty_peers.py`.

**Cost.** Such a request fails as a whole, even if the peer was still sound when it served it.
