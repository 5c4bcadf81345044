# W5. The reason for a wait flips between `repairing` and `capacity`

**Status:** open (notices)

**How it showed.** One wait of 20 s has 11 to 18 notices, and one in a larger swarm had 38, some 1 ms apart. Up to half of the time in a queue is told
as `repairing`.

**Cause.** `stall::name` (`protocol/src/client/session/stall.rs`) adds the peer's latest quote to `repairable_for`, a clock that
`Notices::count_starvation` stops under `capacity`. So each poll can change the verdict.

**Tried.** Only traced. The fix: once a wait has been `capacity` and has lasted 8 s, keep that until the next token or a hole. It lengthens the time
in which W3 can happen, so the two belong together.

**Test.** `the_reason_for_one_wait_does_not_flip_to_and_fro` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** During a long repair, a session's notice can flip between `repairing` and `capacity` many times.
