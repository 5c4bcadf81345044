# P9i. A replay's estimate can be far too low beside the replays of other clients

**Status:** fixed

**How it showed.** One case of P9. In an attack on [P9d](p9d-wild-estimates.md), with its test's sessions spread over six clients. On 3 of 10 seeds one estimate said 5 s, and
the wait took 27 to 29. In `heavy.toml`, 4 of 10 seeds had one that said under 6 s and took 17 to 19. That is about one estimate in a hundred.

**Cause.** The first estimate was made as soon as the replica was granted. The replays that were granted with it had yet to come, so the peer had quoted no queue. Its next answer, a
round trip later, quoted one.

The audit's `deceived:701` showed a second cause. Beside a liar five routes in a row replayed nothing, and all that time counted as one standstill: 11 s were said for 50 ms of work.

**Fix.** A new route is given no estimate until it has replayed something or has stood for a second, and what earlier routes have shown is forgotten (`ReplayProgress::on_route`).

**Test.** `a_replay_among_those_of_other_clients_takes_roughly_as_long_as_was_said` in `crates/lab/tests/simulation/notices.rs`, and
`the_time_that_earlier_routes_have_lost_is_not_expected_of_the_next` in `crates/protocol/src/client/session/replay_progress.rs`.

**Attacked.** Independently, on 10 fresh seeds each, with three clients, and with six at round trips of 150 and 400 ms. No estimate was outside the test's bounds. `heavy.toml` was not run again.

**Cost.** The first `replaying` may come a second later.
