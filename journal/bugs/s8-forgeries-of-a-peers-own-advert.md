# S8. Forgeries of a peer's own advert froze its network thread

**Status:** fixed

**How it showed.** One `Gossip` held 4,000 forgeries of its receiver's advert, each 80 s of version above the last. At three a second, pings took up
to 6 s, a session got 86 tokens instead of 1,580, and the peer's version ended 322 days ahead.

**Cause.** The peer checked, signed and announced for each entry, measured a forgery's lead from a version that the last had raised, and charged for
at most 256 entries.

**Fix.** The lead is measured from the clock, or from the peer's genuine adverts if its clock was set back. It answers one forgery in 2 s. Of one
message it takes one entry about itself, and stops after 256 forgeries of any peer. The rate limiter charges for every entry.

**Test.** `forgeries_of_its_own_advert_cost_a_peer_one_answer_and_do_not_drag_its_version` and
`forgeries_that_come_one_by_one_neither_drag_a_version_nor_are_all_answered` in `crates/protocol/tests/strangers/false_adverts.rs`.

**Cost.** A second forgery of a load figure may be believed for 2 s longer, or for up to 45 s while the version is at its limit.
