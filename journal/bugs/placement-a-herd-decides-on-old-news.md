# Peers that joined together chose their blocks on old news

**Status:** fixed

**How it showed.** `peers_that_join_together_cover_every_block_evenly_though_the_dht_lags` failed once messages had other sizes. Of 60 peers on 12 spans, seven held one span after 25 s.

**Cause.** A peer waits 1.5 s or more for its rivals' intents, which are pushed. But a new peer's partners are the bootstrap nodes, so hardly any push reaches it, and it syncs only every 2 s.
It decided without knowing of the choices made since. And after five changes of mind it loaded the span that it had announced, even if it knew that to be crowded.

**Fix.** A peer syncs one tick before it decides, and its sixth choice is loaded at once (`protocol/src/placement/mod.rs`).

| change | seeds with a span that has 3 or 7 holders after 25 s |
| --- | --- |
| none | 8 of 120 |
| count all joining peers as rivals | 6 of 120 |
| stay unless another span is thinner with all intents counted | 9 of 160 |
| up to ten changes of mind, for a large gain | 10 of 120 |
| load the sixth choice | 6 of 120 |
| sync before deciding | 4 of 160 |
| sync, and up to ten changes of mind | 1 of 200 |
| **sync, and load the sixth choice** | **2 of 460** |

The first guess was that the rule of choice was at fault, but no rule helped while the facts were old. The two seeds that are left were not traced.
On three seeds of `lanternfish.toml` with 200 sessions, first chains have 9.0 hops where they had 8.9, and the pace is 223 ms where it was 225.

**Test.** The one above, in `crates/lab/tests/simulation/placement.rs`.

**Cost.** Each intent brings one sync forward.
