# P9i. A replay's estimate can be far too low beside the replays of other clients

**Status:** open (notices)

**How it showed.** In an attack on [P9d](p9d-wild-estimates.md), with its test's sessions spread over six clients. On 3 of 10 seeds one estimate said 5 s, and
the wait took 27 to 29. In `heavy.toml`, 4 of 10 seeds had one that said under 6 s and took 17 to 19. That is about one estimate in a hundred.

**Cause.** Not traced. The figure is about that of a replay on an idle peer, so the peer had probably quoted no queue yet, and other replays then went ahead.

**Tried.** Nothing yet.

**Test.** `a_replay_among_those_of_other_clients_takes_roughly_as_long_as_was_said` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** When several clients replay into one peer at once, `replaying` may now and then name a fifth of the time that is really left.
