# A stuck peer is borne for too long where many hops must replace it

**Status:** open (strangers)

**How it showed.** One peer holds every block and withholds its outputs, six others must replace it, and 3% of all messages hold their connection up for as
much as 0.7 s. In 4 of 3,000 seeds a token then takes just over 10 s.

**Cause.** The planner adds up the openings and replays of new hops, although they run side by side, and late answers have swollen the round trips that it
prices them by. In one seed a way round of 3 s was priced at over 50 s.

**Tried.** [The price of a stuck peer now grows steeply](client-a-session-returns-to-a-peer-that-held-it-up.md), which mended the other 2,062 seeds. Probing
silent holders more keenly changed nothing. Left to try: hold the time stuck against `Planner::catch_up_ms`, which counts only the slowest hop.

**Test.** `nor_on_any_of_thousands_of_seeds` in `crates/protocol/tests/strangers/random_worlds.rs`, expected to fail.

**Cost.** None.

**Known issue.** On a very uneven network, a peer that withholds its outputs can now and then pause a session for a little over 10 s. Anybody in a public
swarm can be that peer. The tokens stay right.
