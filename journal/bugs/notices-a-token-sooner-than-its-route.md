# The check of routes guessed from times, so it called true routes false and missed false ones

**Status:** fixed

**How it showed.** In the fuzzer's seed 1007829, a session goes back to a peer that has woken, and a token came 3 ms sooner than the checker allowed for that route.
With `--real-transport`, seeds 30568, 702546 and 703063 did the like on earlier commits. fd751c1, 32055f4 and 34aed85 had each widened the check's allowances after such a failure,
until a false route had to last for up to 3 s to be seen. One that named a live peer which was no slower was never seen.

**Cause.** The checker's. A history did not say who had computed a token, so the check asked only whether the named peers could have. The routes of 1007829 are true.

**Fix.** The simulator follows the rows through the messages (`sim/trails.rs`). Before a user gets a token, the row at its position must have passed from each hop of the route in force to the next, straight or by way
of the client, and from the last to the client. The same holds for the witness. Each session's first token that did not is written to the history, with the chain that it took. No allowance applies to a simulation any more.
The check by times is left for runs of processes.

It cannot see rows between two hops on one peer, and goes by the client's spec and that peer's word. Nor does it ask whether a row that arrived was then taken.

The histories of 61 seeds are the same as before, but for the new field. It found no false route in 5,600 seeds of the fuzzer: `0..600` and `1100000..1105000`, of which 1,000 had the real transport, 700 liars, and 800 were ordinary.
Nor did it in 41 runs of twelve small and middling scenarios, among them `lossy`, `shared-cores` and `partitions`.

**Test.** `crates/lab/tests/simulation/routes.rs`. The check by times misses both moves that are shown two tokens late, and the false witness. `no_token_comes_sooner_than_its_route_could_give_it` was an expected failure.
With the fix of [K1](k1-a-departed-hop-changes-tokens.md) switched off (`Replicas::is_vouched_for` always true), the fuzzer now finds false routes in 50 of seeds `0..300`.

**Attacked.** Not independently. 2,000 further seeds with the real transport showed one false alarm, 1106383: the client had delivered a token because the next row had come through the whole new route,
and its running hash confirms all before. The check now knows that rule. The planted bug was not tried again since.

**Cost.** A look-up for each message with rows, between the simulator's windows. A simulated run's line has one more field.
