# P6c. The replays in a line all ended as late as the last

**Status:** fixed

**How it showed.** In `heavy.toml` two replays of 6 s meet on each holder, and both ended after 13 s. On 40 seeds 235 of 240 sessions waited over 10 s.

**Cause.** The scheduler serves replays in the order of their coming. But a batch took only one pipeline chunk of the first, and filled up with a chunk of each other.

**Fix.** While several repairs have rows waiting, a replay takes as much of the batch as it can use (`Batcher::add_bulk`). The same seeds then have 123 long waits,
of which 120 are [arithmetic](p6-long-waits-after-faults.md).

**Test.** `of_two_long_replays_on_one_holder_the_first_ends_in_time` in `crates/lab/tests/simulation/waits.rs`.

**Attacked.** Independently. On 12 fresh seeds of `heavy.toml` 36 waits are too long, where 70 were.
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** The hop after the second replay in a line gets its first rows later.
