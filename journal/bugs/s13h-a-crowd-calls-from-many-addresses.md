# S13h. A stranger with dozens of addresses can delay sessions by having invented peers passed on for minutes

**Status:** open (strangers)

**How it showed.** With [S13g](s13g-a-crowd-that-is-announced-and-then-calls.md). 1,000 identities ping a peer once, ten from each of 100 addresses, and never answer. The peer goes on naming most of them to its clients.

**Cause.** Fewer than 16 callers from one address are left to the probes, which find about one a second.

**Tried.** The callers of all addresses were sampled together once there were 128 in two minutes, and dismissed after two silent samples. That passed the test below. But true peers that had lately called were dismissed with the crowd, and
called again to refute that, so they never left it. Beside five new identities a second, six true peers were missing from the peer's answers for 42% of 300 s, and never without it. It was taken out.
At 30 a second they are missing for 49% even so, and for 98% if they call from the stranger's own address. That was not traced.

**Test.** `so_is_one_that_calls_from_many_addresses_or_slowly_or_only_with_pongs` in `crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger with dozens of addresses can have a peer name hundreds of identities that do not exist to its clients for minutes, which can delay their sessions.
With 30 new identities a second it can also keep true peers out of that peer's answers for half of the time.
