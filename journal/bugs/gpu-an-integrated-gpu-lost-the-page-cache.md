# A GPU that shares the machine's memory lost whatever the cache of files held

**Status:** fixed

**Found by** reading reports about other programs on a DGX Spark, and then in the emulator.

**How it showed.** An emulated integrated GPU that called 300 MiB free, and could allocate 4 GiB, offered 1 block of 16 with `--memory 2GB`.

**Cause.** Such a GPU reports Linux's `MemFree`, and a peer has just read its whole model to hash it. `--memory` could only lower that figure. The GPU's share and the machine's were also counted apart.

**Fix.** If CUDA calls a GPU integrated, it has what the machine could free, and one budget covers both.

**Test.** `a_gpu_that_shares_the_machine_s_memory_is_not_held_to_what_it_calls_free` in `crates/relay/tests/swarm/gpu`. No such machine has been tried.

**Cost.** Without `--memory` such a peer takes half of what is free, as any volunteer does, and not 90%.
