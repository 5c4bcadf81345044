# A dead peer is named as the witness of tokens that were computed after its death

**Status:** open (notices)

**Found by** an independent test of clients' records under faults, on real processes.

**How it showed.** A peer that is a hop and a witness crashes. The next `route` does without it, but the `witness` that follows still names it, for 30 tokens. The true witnesses are shown only afterwards. The tokens were exact.

**Cause.** By reading: `show_chains` in `protocol/src/client/session/gate.rs` stores the witnesses with the route, at the last held token. While that route is unshown, a later change of witnesses is put behind all tokens that have been picked since.

**Tried.** Nothing yet. The witnesses could be worked out when the stored route is shown.

**Test.** `test_a_route_that_does_without_a_dead_peer_has_no_witness_on_it` in `tests/test_known_waits.py`, expected to fail.

**Known issue.** After a crash, `witness` can name the dead peer for some dozens of tokens.
