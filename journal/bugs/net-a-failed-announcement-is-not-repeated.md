# A peer that woke was hidden from new clients for 40 s

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Under `--no-gossip`, a relayed peer was paused for longer than its advert lasts. Its old session went on at once, but in about half of the runs new clients got `no_holder` for 40 s.

**Cause.** Its first announcement went over connections that had died meanwhile. Nothing looked at the outcome, so the next came a whole period later.

**Fix.** An advert that no replica has taken is written again when a node that can be dialed says hello. A timer was not chosen, since a node that is cut off forgets each peer that it dials in vain.

**Test.** `an_advert_that_nobody_took_is_written_once_somebody_answers` in `tests/test_guests.py`. It makes the announcement fail by stopping the only replica, which does not depend on chance.

**Cost.** One more write after a cut.
