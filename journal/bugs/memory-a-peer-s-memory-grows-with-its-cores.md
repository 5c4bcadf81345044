# A peer's memory grew with its cores, beyond `--memory`

**Status:** fixed

**Found by** a test that failed once on a machine with 32 cores.

**How it showed.** With `--memory 300MB`, the holder of Gemma 3 270M's last block took 242 to 246 MB on 3 threads, 263 to 279 MB on 32, and 306 to 323 MB on 128.
The failure on 32 was not seen again, so it is an inference that this was its cause.

**Cause.** The allocator keeps pages for each thread and each size. A peer's small blocks lie in huge pages, where all of such a page takes memory. And each thread that hashed a chunk kept that megabyte.

**Fix.** Threads that compute take no huge pages, which were meant for the thread that wakes for each message. Chunks are hashed in eight buffers, whatever the cores.
The buffers were the first guess, and alone left 299 to 312 MB on 128 threads. With both it is 245 to 248 MB on 32, and 256 to 262 MB on 128.

**Test.** `test_the_holder_of_the_last_block_stays_within_its_memory` in `tests/test_memory_budget.py`, which now also runs on 128 threads.

**Cost.** At most eight threads hash a model.
