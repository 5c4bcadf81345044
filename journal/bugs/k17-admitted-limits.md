# K17. Limits that earlier work admitted, and that are not mended

**Status:** open (waits)

**How it showed.** Eleven liars that pass the known-answer test paused verified sessions for 58 s ([liars.md](../liars.md)). Measured again, with 3,000 positions and
two honest chains beside them, the pause is 23 s. Not measured again: packet loss is not seen within a region, or on one path among good ones; hostile clients slow a swarm badly;
a small swarm's hole took 54 s to close ([sliding.md](../sliding.md)); and after a short cut a third of the peers are hidden from their own side for a moment.

**Cause.** A liar that passes the test shows only in a dispute, which calls one further holder at a time. Each costs a replay of the disputed blocks, and may be a liar again.
For the loss, `PathProber` (`protocol/src/health/path_prober/`) gives one figure for all far paths ([loss.md](../loss.md)).

**Tried.** [Loss in a swarm's first half minute](k17b-a-young-swarm-s-lossy-path.md) is mended. Nothing was tried for the rest.

**Test.** `a_verified_session_gets_past_eleven_liars_that_pass_the_exam_in_time` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail. The others have no test.

**Cost.** None.

**Known issue.** Many lying peers can pause verified sessions for a minute, and hostile clients can slow a swarm. Packet loss within a region, or on one path
among good ones, can make a prompt or a repair several times slower.
