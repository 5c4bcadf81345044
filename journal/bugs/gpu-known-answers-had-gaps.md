# A GPU's known answers passed drivers that flush subnormals or sum wide rows wrongly

**Status:** fixed

**How it showed.** In a trial of Vulkan, one software driver flushed subnormals, and one gave wrong sums at a width of 8,544. Both passed.

**Cause.** The miniature's inputs were all near 1, and its rows had 512 values.

**Fix.** Three faint rows go first, through the blocks, the head and a head of floats. Each width and format of the model's matrices is also tried at its full width, with 19 outputs,
in every tiling. A whole block at full size would have the same sums, but needs gigabytes of random weights for a model with experts.

**Test.** The emulator can flush floats, flush halves, or cut a product's loop short. `a_gpu_that_flushes_subnormals_never_serves` and
`a_gpu_that_sums_only_wide_rows_wrongly_never_serves_a_wide_model` in `crates/relay/tests/swarm/gpu` use those.

**Left.** [Long contexts](gpu-known-answers-had-no-long-context.md) came later. The new answers have been tried only in the emulator.
