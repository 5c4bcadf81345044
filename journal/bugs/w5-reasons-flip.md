# W5. The reason for a wait flips between `repairing` and `capacity`

**Status:** fixed

**How it showed.** One wait of 20 s has 11 to 18 notices, and one in a larger swarm had 38, some 1 ms apart. Up to half of the time in a queue is told
as `repairing`.

**Cause.** `stall::name` (`protocol/src/client/session/stall.rs`) adds the peer's latest quote to `repairable_for`, a clock that
`Notices::count_starvation` stops under `capacity`. So each poll can change the verdict.

**Fix.** A notice of `capacity` is taken back at most once, and not after the repair has lasted `LONGEST_REPAIR`. It then stands until the next token
or a hole (`Notices::name`). No wait is called `capacity` that was not called so before.

**Test.** `the_reason_for_one_wait_does_not_flip_to_and_fro` in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, on 10 fresh seeds each: the test's world, with round trips of 150 ms, with twice the sessions, and with verified ones. No wait had
over 6 notices, which is the test's limit, but every run had one with 6.

**Cost.** A repair that has queued for long is still called `capacity` while its own replay runs, and newcomers are kept out a little sooner.
