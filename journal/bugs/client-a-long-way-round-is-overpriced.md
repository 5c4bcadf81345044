# A stuck peer was borne for too long where many hops must replace it

**Status:** fixed

**How it showed.** One peer holds every block and withholds its outputs, six others must replace it, and 3% of all messages hold their connection up for as
much as 0.7 s. In 4 of 3,000 seeds a token then takes just over 10 s.

**Cause.** The planner adds up the openings and replays of new hops, although they run side by side, and late answers have swollen the round trips that it
prices them by. In one seed a way round of 3 s was priced at over 50 s.

**Fix.** Once a peer has been stuck for a pause that a user notices, the best chain without it is also judged by when it would be ready: its slowest opening and queue, and its slowest
replay. If that is sooner than the stuck peer is expected to move, it is taken whatever its price (`Planner::way_round`).

**Test.** `nor_on_any_of_thousands_of_seeds` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Attacked.** Independently, by reading and with the fuzzer only.
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** A peer that is stuck for up to two seconds is hedged sooner, which costs replays if it then moves.
