# K14b. `no_holder` comes late to a client whose downlink is seconds behind

**Status:** open (notices)

**How it showed.** Forty sessions share a downlink of 1 Mbit/s, and a block's only holder freezes. On three seeds of six, ten sessions had not been
told `no_holder` after 5 s. In the fuzzer's seed 5720, answers of holders that had crashed went on arriving for 5 s. The reverse is seen too: with
`--real-transport`, a sole holder whose answers were seconds late was said to be missing (702066 and 703741, two of 4,000 seeds). Seed 702682 had a
late notice that was not traced.

**Cause.** The client learns of a hole from answers that stop, or from a reset. Both wait behind the rows that were sent before.

**Tried.** A full downlink no longer hides a hole once a later question has been answered ([K14](w4-k14-false-and-missing-no-holder.md)). That mends a
link that is full but short of queue, and changed nothing here. Where the queue itself is 5 s long, no rule on what has arrived can be both true and
in time. Left to try: hold sessions back until the queue is short.

**Test.** `a_hole_is_told_in_time_to_a_client_whose_downlink_is_seconds_behind` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to
fail. K14's false `repairing` in a slow chain (seed 700520) and its notices that come late on slow models have none.

**Cost.** None.

**Known issue.** If a client's own downlink is several seconds behind, it hears of a block without a holder that much later. And a sole holder whose
answers are seconds late can be said to be missing.
