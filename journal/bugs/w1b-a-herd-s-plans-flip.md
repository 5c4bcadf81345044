# W1b. A repair in a herd changed its plan at every answer

**Status:** fixed

**How it showed.** After the fix of [K1](k1-a-departed-hop-changes-tokens.md), `overload` had 185 long waits where it had had 9. A world of an eighth of its size had 232 on 20
seeds, against 129, nearly all on three seeds.

**Cause.** It was not K1's fallback, which cuts a pipeline back: on seeds 3 and 5, with 172 of those waits, that never ran. The waits are the herd of
[W1](w1-k8-herds.md), and their number depends on which peers happen to be the busiest. On seed 3 both hold the same blocks. The full scenario was not traced.

Two faults made such a herd slower. A hop quotes its uplink's queue only while it is asked to send a replay. So a plan left it for a queue of 15 s, its next
answer quoted none, and the next plan went back to it, some twenty times a second. The quote was also charged to chains that needed no replay from that hop. And a repair
joined no queue of over 2 s however long it had waited, so it needed the luck of a short one at each of its new hops at once.

**Fix.** The client remembers what a replay from each hop was quoted, counts that down, and charges it to each chain that needs such a replay, and to no other
(`client/replica/delay.rs`, `client/planner.rs`). A repair bears a queue that is longer by as much as it has waited, up to 6 s.

Each seed was run to the loss once, and from there with each design. With half of that growth in patience, waits of over 10 s on seeds 3, 5 and 7 went from 120, 54 and
34 to 115, 41 and 13. As it is now, those on seeds 1, 2 and 4 went from 10, 2 and 0 to 5, 0 and 0. That is a small gain, and W1 stays open.

**Test.** `a_repair_does_not_turn_back_to_a_source_as_soon_as_that_has_nothing_to_quote_for` in `crates/protocol/src/client/pipeline/reconcile.rs`, and
`a_repair_that_has_waited_joins_a_longer_queue` in `client/session/stream.rs`.

**Attacked.** Independently: after a hole every repair bears the longest queue at once, and might not spread. With 12 and 15 sessions and three holders that come
back empty, 40 seeds had 16 long waits against 14 before, so no harm was shown. A false quote is remembered without a bound, but by reading it counts only against the liar.

**Cost.** None was measured.
