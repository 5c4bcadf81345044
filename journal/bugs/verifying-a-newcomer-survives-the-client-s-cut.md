# After the client's own cut, a peer that has joined meanwhile is left unchecked

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** Gateways were cut off for 6 to 8 s while a peer joined. In 48 of 192 answers blocks went unverified, though two sound holders were never away. Where that peer lied, two answers had wrong tokens, after the notice.

**Cause.** A survivor only had to have missed no answer lately. A peer that nobody had asked during the cut had missed none, and its fresh dial beat the old connections.

**Fix.** A survivor of silent holders must have been answering for 3 s. Old connections that heal later than that still count as away.

**Test.** `nor_is_one_that_has_joined_during_that_cut` in `crates/protocol/tests/strangers/survivors.rs`.

**Cost.** While a second holder is silent, a request to a client that has been idle for 4 s waits 3 s.
