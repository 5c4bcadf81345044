# A GPU's known answers passed a driver that attends wrongly to long contexts

**Status:** fixed

**Found by** a review of the self-test.

**How it showed.** An emulated driver that cuts attention's loops short passed the self-test, and would have served.

**Cause.** The miniature had 76 positions, or two pages. The kernels' unrolled loops need up to 8 pages to run at all, and `weigh` gives a run a second page only beyond 16.

**Fix.** The two pages are repeated into a context of 67, on the CPU and on the GPU, and two more rows attend to it. Computing 4,288 true positions would have had the same loops, at 56 times the rows.

**Test.** `a_gpu_that_attends_wrongly_only_to_long_contexts_never_serves` in `crates/relay/tests/swarm/gpu`.

**Cost.** Two more rows for each kind of block, at a GPU's start. The miniature still has at most six experts, and a window of at most 24.
