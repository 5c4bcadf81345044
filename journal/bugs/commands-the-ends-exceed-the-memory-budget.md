# A holder of the first or the last block exceeds `--memory`

**Status:** open (other)

**Found by** an independent review of the promises.

**How it showed.** With `--memory 300MB`, the holder of Gemma 3 270M's last block took 449 MB at its peak. With 230 MB, founders that held an end of SmolLM2-360M took 279 to 312 MB. One with a middle block kept within its 130.

**Cause.** `memory` in `crates/relay/src/serve/budget.rs` allows one block's worth for loading. The embedding and the head are each read whole before they are packed, and may be far larger.
The last block also brings a tokenizer, which is not counted.

**Tried.** No fix was built. Counting both would take blocks from peers that run today: by the arithmetic, the README's three machines of 20 GB would no longer hold their model.
Left to try: pack those tables a slice at a time, and keep only the end tokens of the tokenizer.

**Test.** `test_the_holder_of_the_last_block_stays_within_its_memory` in `tests/test_memory_budget.py`, which is expected to fail.

**Known issue.** A peer that holds the first or the last block can exceed `--memory`: by the size of the embedding or the head while it loads that, and by the tokenizer. Leave that much free.
