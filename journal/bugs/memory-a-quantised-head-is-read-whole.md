# A head in FP8 or INT4 was read whole

**Status:** fixed

**Found by** reading the cost of [an earlier fix](commands-the-ends-exceed-the-memory-budget.md).

**How it showed.** The holder of the last block of a model with a 105 MB head in FP8 exceeded `--memory 540MB`.

**Cause.** Only tables that are stored row after row were loaded in pieces. The others were in memory three times: stored, widened and packed.

**Fix.** `Encoding::rows` reads any rows of a matrix with just their scales, so all these are loaded 4 MiB at a time.

**Test.** `test_so_it_does_if_the_head_is_in_fp8` in `tests/test_memory_budget.py`, and the test in `crates/model/src/checkpoint/encoding.rs`.

**Cost.** None.
