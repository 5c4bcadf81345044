# A Qwen3.5 folder that MLX had saved loaded, and answered nonsense

**Status:** fixed

**Found by** trying other projects' bug reports.

**How it showed.** Logits whose deviation is 0.8 were up to 5.5 from the original's, and 7 of 8 first tokens differed. `relay reference` agreed with the swarm.

**Cause.** MLX adds the 1 to Qwen3.5's norms, and we added it again. The only sign is that it also turns each convolution from `[channels, 1, taps]` to `[channels, taps, 1]`, and we compared shapes without their dimensions of 1.

**Fix.** A folder with a convolution of that shape is refused as MLX's, in every family. So is one that MLX has quantised, which was refused with no word of MLX. To undo the change was weighed: the sum has been rounded to 16 bits, so the original cannot be had back. To refuse every file that names MLX as its format would lose the copies of Llama, Mistral, Qwen3 and Gemma 3, which give their originals' bits.

**Test.** `a_folder_that_mlx_has_converted_is_refused_by_that_name` in `crates/model/tests/checkpoints/folders.rs`.

**Cost.** None.
