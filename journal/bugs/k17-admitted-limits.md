# K17. Limits that earlier work admitted, and that are not mended

**Status:** open (waits)

**How it showed.** Packet loss is not seen in a swarm's first half minute, within a region, or on one path among good ones. Measured again: a prompt
that takes 6 s in an older swarm takes 17 to 28 s in a young one, on five seeds of six. Not measured again: eleven liars that pass the known-answer
test paused verified sessions for 58 s ([liars.md](../liars.md)); hostile clients slow a swarm badly; a small swarm's hole took 54 s to close
([sliding.md](../sliding.md)); and after a short cut a third of the peers are hidden from their own side for a moment.

**Cause.** For the loss: `PathProber` (`protocol/src/health/path_prober/`) gives one figure for all far paths, and none until it has probed. Until
then the planner prices a path by its links, and one lossy connection carries 4 Mbit/s ([loss.md](../loss.md)).

**Tried.** Nothing new. Left to try: price a path by what a session's own replay is seen to get through it, and plan again when that is far below the
forecast.

**Test.** `a_young_swarm_keeps_a_long_prompt_off_a_lossy_path` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail. The other
four have no test.

**Cost.** None.

**Known issue.** Packet loss that the swarm has not measured can make a prompt or a repair several times slower. Many lying peers can pause verified
sessions for a minute, and hostile clients can slow a swarm.
