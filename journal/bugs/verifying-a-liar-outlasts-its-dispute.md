# A liar wins a dispute by outlasting the other holder

**Status:** fixed

**Found by** a reading of the code. Tests of a client and its peers then showed it. It was not tried on real processes.

**How it showed.** A liar whose chain had differed from the honest holder's later served those blocks alone, named as unverified, and changed a token. It got them in four ways: when the other's
advert expired, when the other left, as the successor of a sole holder, and for a request that its KV cache could take only once.

**Cause.** Only the survivor of a silent holder was asked whether it had been in a dispute. The client also forgot a dispute after 240 s, just before the other's advert expired.

**Fix.** `client/verify/disputants.rs` keeps the parties, for the session and for its client. None comes to serve a further block unchecked until it has had a part in a verified token, or another
party has failed the known-answer test. A lost sole holder's blocks are verified again if two such peers hold them. A session never leaves a liar unchecked that it has pardoned.

**Test.** `crates/protocol/tests/strangers/disputants.rs`, and `a_session_goes_on_with_the_honest_holder_once_a_convicted_one_has_left` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** If nothing shows who lied and the liar goes, that client refuses the honest holder too: until a second holder serves, it is restarted, or an hour has passed. A new client knows of no dispute.
