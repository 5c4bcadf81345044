# The GPU's tests failed on a machine with CUDA and no lavapipe

**Status:** fixed

**Found by** running the manual's `RELAY_TEST_GPU=cuda cargo test -p relay-gpu` on an H200.

**How it showed.** `floats_made_of_integers_are_exact` failed where Mesa's software driver was not installed.

**Cause.** That test opened lavapipe whatever `RELAY_TEST_GPU` said.

**Fix.** It runs on the Vulkan device that the variable names, and not at all under `cuda`.

**Test.** `floats_made_of_integers_are_exact` in `crates/gpu/src/vulkan/mod.rs`, with that variable.
