# A holder of the first or the last block exceeded `--memory`

**Status:** fixed

**Found by** an independent review of the promises.

**How it showed.** With `--memory 300MB`, the holder of Gemma 3 270M's last block took 449 MB at its peak. With 230 MB, founders that held an end of SmolLM2-360M took 279 to 312 MB.

**Cause.** The budget allows one block's worth for loading. The embedding and the head were each read whole before they were packed, and may be far larger. The last block also brought a tokenizer, which was not counted.

**Fix.** Those tables are read and packed 4 MiB at a time, into the same layout. A peer loads no tokenizer, since only clients use one.
To count both instead would have taken blocks from peers that run today.

**Test.** `test_the_holder_of_the_last_block_stays_within_its_memory` in `tests/test_memory_budget.py`.

**Cost.** None. A head that is stored in FP8 or INT4 was [still read whole](memory-a-quantised-head-is-read-whole.md).
