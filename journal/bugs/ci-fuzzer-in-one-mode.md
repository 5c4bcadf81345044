# CI never ran the fuzzer with the real transport, without gossip, or as the gateway asks

**Status:** fixed

**How it showed.** By reading the tests. Every storm in them had ideal links, gossip, and requests that give up after 10 s in a queue, which no user sends.

**Cause.** Those modes were only ever run by hand.

**Fix.** Each mode has a test. Ordinary seeds `0..40` must keep every promise. Extreme seeds `0..150` may show no wrong token, failed or stuck session, false route, shared peer or uncovered block.
Up to three of them may break a promise of time or notice. That is a gap: about one extreme seed in 400 does, for bugs that are open and have their own tests, and every change of the protocol picks other seeds.
To demand none of 450 would fail two harmless changes in three. `are_outlived` takes the place of that allowance once [the campaigns](../fuzzer.md) find nothing.

**Test.** `sessions_outlive_random_storms_on_the_real_transport`, `sessions_outlive_random_storms_without_gossip` and `sessions_that_ask_as_the_gateway_does_outlive_random_storms`
in `crates/lab/tests/simulation/storms.rs`.

**Attacked.** Independently, on seeds `3900000..3900300`. None failed in any mode, so the allowance of three in 150 is seldom needed, and a new bug of time that strikes under 2% of the worlds can hide in it.
Each mode excused another number of waits, so each setting does reach the runs.

**Cost.** About a minute of one core in `scripts/test`.
