# Sessions go back to a straggler that they have left

**Status:** open (other)

**Found by** an independent test of clients' records under faults, on real processes.

**How it showed.** One of two equal holders is stopped for 180 of each 200 ms, as by a CPU quota. Sessions leave it at once. Some go back 5 to 36 s later, and then get 5 tokens a second for 37, for up to 15 s.
If it is stopped for 900 of each 1,000 ms, a session fails over and back up to once a second. None goes back to a peer that stays stopped.

**Cause.** A guess, not traced: a failover for a missed deadline leaves no price on the peer. Once it answers a ping it is no suspect, its advert shows full speed and no load, and its replica is nearly current.

**Tried.** Nothing yet.

**Test.** `test_sessions_stay_away_from_a_peer_that_is_stopped_for_most_of_each_second` in `tests/test_known_waits.py`, expected to fail.

**Known issue.** Sessions keep going back to a throttled peer, and are then several times slower for up to 15 s.
