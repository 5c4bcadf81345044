# A hop that only a few others held whole had no tap

**Status:** fixed

**How it showed.** In the gate, two of ten runs of `two-sites` had waits of up to 12.9 s.

**Cause.** Three peers held blocks 47 to 56 whole. That was a quarter of the middle block's holders, so hops there had no tap, and none can be added later. One of the three vanished, and all the sessions of the second put their
new copies on the third, in the other region. After 43 s those had 200 to 300 rows of 400 to 1,000. Then the second crashed.

**Fix.** A hop goes without a tap only if at least four others hold it whole (`protocol/src/client/pipeline/taps.rs`).

**Test.** `there_is_one_where_a_single_loss_would_leave_too_few_holders_of_the_whole_span` in that file.

**Cost.** Peers of small swarms keep more rows, within the same bound.
